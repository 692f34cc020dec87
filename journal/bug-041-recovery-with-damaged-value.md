# Bug 41: `recover-shard` never finished if the survivor had a flipped bit

**Found by.** Independent tester (model), simulator seeds.

**Symptom.** Both syncs from the survivor failed for ever with "the shard has no other voter".

**Cause.** Without another voter, `AskPeers` returned an error that never confirms a loss.

**Fix.** A sole voter treats its own damage as that of every voter, and writes the marker.

**Rejected.** Returning `kDataLoss` always: a client would be told to delete a key after a transient read
error. Read errors keep their delay of five minutes.

**Test.** `SoleVoterScenario.RecoverShardFinishesDespiteADamagedValue`.
