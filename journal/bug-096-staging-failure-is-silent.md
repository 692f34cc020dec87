# Bug 96: staging failure is silent

Found by an independent tester (model), migrations.

**How it showed.** A migration or `restore` stayed at 100% without a message if one replica lacked space.

**Cause.** The primary retried the replica's staging without limit, and logged its error only at debug level.

**Fix.** After ten consecutive refusals by a voter the attempt fails, with the node and its error. `restore` exits with it. A migration shows it in `detail` and retries under a new import id.
A voter that is `disk-full` already is not awaited while another replica can commit, because the next record demotes it anyway.

**Failed attempt.** Skipping that voter at first brought the hang back: the other replica waited for it as its relay. It now fetches from the primary.

**Test.** `DiskReserveScenario.MigrationNamesTheVoterWhoseReserveItWouldUse` and `MigrationDoesNotWaitForOneVoterThatIsFullAlready`.

**Cost.** None known. The migration still needs room on every other voter.
