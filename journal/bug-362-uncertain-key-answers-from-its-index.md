# Bug 362: an uncertain key answered from its last known version

Known since the fix of [bug 280](bug-280-salvage-of-missing-files.md), and only documented. Fixed. No release has it.

**How it showed.** A lock is deleted in a part of the log that no copy can read. After the salvage and `accept-loss`, GET fails with
`ERR data loss`, but EXISTS answers 1, TTL -1, `SET NX` null for ever, and HSET `WRONGTYPE`. SCAN lists the key and DBSIZE counts it.

**Cause.** An ordinary loss marker lacks only the value: its index entry is current. The salvage used the same marker for a key whose index
entry is outdated too.

| Option | Verdict |
| --- | --- |
| Omit such keys, or let `accept-loss` delete them | After a gap in the log nearly every key would read as absent |
| Keep their slots lost | Nothing could serve before a restore, which is what `accept-loss` is for |
| A flag in the index entry | The 28 bytes of an entry have no free bit, and every index, segment and transfer format would change |
| A type above 7 | Such a key needs the side map: 56 more bytes for nearly every key of a shard |
| Type 7 | Chosen. Level 5 already stores, compacts, syncs, migrates and backs up any type number. |

**Fix.** `Transaction::Find` aborts the transaction with `kDataLoss` at that type, so no command, present or future, needs code for it. Scans fail
at such a key if it matches the pattern, and each slot's table counts them for DBSIZE. `SCAN TYPE uncertain` lists them, because an operator could not
find them otherwise.

DEL has to work, and must return a number. It returns 0: the operator has accepted that keys of the slot read as absent, and a client that takes 1
for "I have redeemed this token" must not be told so for a token that was redeemed in the gap.

**Test.** `SalvageScenario.KeyThatALogGapMayHaveDeletedFailsEveryQuestionAboutIt`.
