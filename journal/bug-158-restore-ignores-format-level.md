# Bug 158: `restore` wrote a loss marker to nodes of 0.2.0

Found by an independent tester (model), operator tools. Fixed with bug 18.

**How it showed.** Reading the key closed each old copy as damaged.

**Cause.** `restore` checked no format level.

**Fix.** It now needs level 4 on every node.

**Test.** The tester's script passed once against a build of 0.2.0. The repository has no test with mixed versions.
