# Bug 46: a dead machine silently held back an upgrade

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** A machine died under 0.2.0 and was repaired. After all running nodes were upgraded, `status` was healthy without a
condition, but the cluster kept the old behaviour, including a clock bug that the upgrade was meant to fix.

**Cause.** A format level needs every node that is not retired, and automatic repair retires none. Nothing reported the level in use.

**Fix.** Each upgraded node raises `upgrade_incomplete`, which names the older nodes, says which are down, and gives `drain-node` as the
remedy. `ClusterView::CheckFormatLevel` supplies that text, also to commands that are refused below a level.

**Rejected.**

- Ignoring lost nodes is unsafe. An old release has no check at registration, so it could return, get a copy and receive formats that it
  cannot read.
- Retiring such a node automatically is safe, but a machine that was only in repair would return without ever getting a copy.
- An unhealthy condition would block the rolling upgrade, which waits for health after each node.

**Test.** `UpgradeScenario.DeadNodeOfAnOlderReleaseIsNamedUntilItIsDrained`.

**Cost.** The warning, and its alert after five minutes, also shows during every rolling upgrade.

**Without the fix.** With `upgrade_incomplete` not raised, the test finds no condition in `status`.
