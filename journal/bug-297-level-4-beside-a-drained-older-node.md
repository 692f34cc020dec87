# Bug 297: FLUSHALL and `restore` wrote level 4 beside a drained node of 0.3.0

**Found by** an independent tester (model), operator's tools. The formats are new in 0.4.

**Symptom.** One node of 0.3.0 was drained and left running, and the others were upgraded. After a `restore`, a `replace-node` onto it never synced. After a FLUSHALL, it exited. No data was lost.

**Cause.** Both commands checked the level without the drained nodes, although such a node keeps the cluster from recording its upgrade, and can get copies again.

**Fix.** `CheckFormatLevel` now includes drained nodes that run, as the `upgrade_incomplete` warning already did.

**Test.** `SeedFlushScenario.IsRefusedWhileADrainedNodeRunsAnOlderRelease` fails without the fix.

**Cost.** Those commands are refused until such a node is upgraded or counts as down, which takes half of `repair-delay` after its stop.
