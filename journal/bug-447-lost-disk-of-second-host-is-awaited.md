# Bug 447: `--disk-lost` succeeds, but a shard on two hosts keeps waiting

Found by an independent tester (model), elections. Open; no fix has been attempted.

**How it shows.** Three nodes run on two hosts, and the machine with one node dies. `drain-node
--disk-lost`, which `status` advises, exits with 0. No write succeeds in the next 40 s, and `status`
says only that the shard waits for a second voter.

**Suspected cause,** from reading. With no spare node, the placement keeps the lost one.
`ListAwaitedNodes` still counts it, so `ReducesVotersToOneHost` forbids its demotion.

**Proposed fix.** Nodes whose copies are declared lost should not be awaited.

**Tempting, but wrong** (reasoned). Dropping the rule for any silent node would acknowledge writes
on one host without an operator's decision.

**Test.** `tests/known_bugs/cases/lost_disk_of_second_host_is_awaited.py`, an expected failure.
