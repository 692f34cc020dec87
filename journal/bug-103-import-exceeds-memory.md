# Bug 103: import exceeds memory

Found by an independent tester (model), migrations.

**How it showed.** A migration or `restore` took all three copies far beyond `memory`, permanently.

**Cause.** Imports were loaded without a memory check.

**Partial fix.** Before it loads an import that is not logged yet, each copy estimates the indexes from the files' section directories, and reserves that much of what the node's indexes may still grow by.
A refusal by a voter fails the attempt. Tail records are refused once the indexes are full. Logged imports are never refused.

**Test.** `ImportMemoryScenario.MigrationThatExceedsTheIndexMemoryLeavesTheTargetWritable`.

**Cost.** Garbage and markers count as keys, so an import that would barely fit can be refused.

**Second cause.** A developer (model) reran the script of an independent tester (model), operator tools. A restore of 3 million keys into another cluster
still exited 0, and nodes with `memory` = 64 MiB stayed at 122 MiB. The migration script held, although migrations use the same check.

`EstimateIndexMemoryBytes` stops counting at the first slot range that takes its sum above the headroom, and returns that partial sum.
`ReserveIndexMemory` passes it to `MemoryReservation::TryResize`, which rounds it down to a multiple of 64 KiB. If that fits, the import is accepted, whatever its size.
By calculation, the script's sum stops at 30,080,000 bytes and is rounded to 30,015,488, with a headroom of 30,067,888. The same backup is refused with
`memory` = 67,500 KiB, and so are 2 million keys with 64 MiB.

**Second fix.** The unrounded sum must fit the headroom that the estimate was given. A full node therefore also refuses an import below 64 KiB.

**Wrong guess.** That the restore began before the new copies had their quota.

**Its test.** `ImportTest.EstimateJustAboveTheMemoryHeadroomIsRefused`.
