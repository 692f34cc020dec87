# Bug 103: import exceeds memory

Found by an independent tester (model), migrations.

**How it showed.** A migration or `restore` took all three copies far beyond `memory`, permanently.

**Cause.** Imports were loaded without a memory check.

**Fix.** Before it loads an import that is not logged yet, each copy estimates the indexes from the files' section directories, and reserves that much of what the node's indexes may still grow by.
A refusal by a voter fails the attempt. Tail records are refused once the indexes are full. Logged imports are never refused.

**Test.** `ImportMemoryScenario.MigrationThatExceedsTheIndexMemoryLeavesTheTargetWritable`.

**Cost.** Garbage and markers count as keys, so an import that would barely fit can be refused.
