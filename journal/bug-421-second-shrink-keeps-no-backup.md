# Bug 421: after one shrink, a later flush kept no good backup

Found by an independent tester (model), archive. Fixed.

**How it showed.** The data once shrank on purpose to under half. After a later FLUSHALL and three backups, the generation from before the first shrink was still there,
and every backup with the flushed keys was deleted.

**Cause.** One generation was protected, and only if it had at least half of the largest size. That was meant to keep a second flush from displacing the only good
backup, but it let the old large one disqualify all later ones.

**Fix.** Every generation with over twice the current data stays, unless a later one of those is within a tenth of it. Their sizes therefore rise geometrically
with age, and a nightly flush keeps one. A deletion that spans a backup keeps both that one and the one before it.

**Rejected, by reasoning.** Keeping the largest and the latest: a third flush of a few keys displaces the latest. Keeping one for every shrink, whatever its size, has
no bound.

**Cost.** More generations after several shrinks. A slow decline adds none, because each generation is deleted before the data has halved.

**Test.** `BackupGenerationsScenario.EachShrinkKeepsTheBackupBeforeIt`.
