# A second cluster on the same etcd

## Problem

A node may take over a name whose holder is dead, so that a machine can be replaced. The test for
"dead" was that a status request failed, and it also fails if the secrets differ. The newcomer
rewrote the record, and the original saw that and exited. `pinkv init` had not helped: on an
existing cluster it reported success, with the `--nodes` that it had not stored.

## Options

| Option | Verdict (reasoned) |
| --- | --- |
| Refuse if something at the old address refuses the newcomer | Kept, for holders of release 0.2.0. Alone it misses a paused or unreachable holder, and newcomers with other names, which a repair would select. |
| A hash of the secret in the cluster record | A rotation would need a step that updates it. |
| The newcomer files a claim in etcd, and a living holder rejects it | It needs no secret, but delays every start with an empty directory, and also misses other names. |
| Each node keeps an HMAC of a constant in its own record | Chosen. It follows a rotation within a second. A peer port already gives such a proof to anyone. |

Only a node with a new data directory is checked, so the secret can still be turned on by restarting
all nodes. The check starts once shards are placed; before that, one node with a typing error would
lock out the correct ones. A newcomer with the right secret is a member by definition, and is
refused only if the holder of its name answers.

## The worse case behind it

An operator who is refused may delete the prefix and run `init` again while the first cluster runs.
Nodes already ignored the *view* of another cluster. But a copy reads its shard record directly
during an election, and took any record with a higher revision. It then joined the foreign shard, or
found itself removed and deleted its data. With the fix disabled, the scenario
`CopiesNeitherJoinAnotherClusterNorDeleteTheirData` fails.

All etcd access of a node now passes a fence, which closes while the newest view is rejected. The
watch can be late, so each read of a shard or placement record is followed by a read of the cluster
record. A condition on that record in every transaction was rejected: it changes when a shard is
removed, and the planner's transactions already use all 128 conditions. A failover without a
conflict reads nothing, so it is not slower.
