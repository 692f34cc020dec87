# Backup, restore and scrubbing

## A backup that is complete while slots migrate

| Option | Verdict | Evidence |
| --- | --- | --- |
| Suspend migrations during a backup | Rejected. A migration is always running, and a backup of 240 shards takes hours. | Reasoned |
| Save every shard and resolve ownership at restore | Rejected. A slot that moves from a shard saved late to one saved early is in neither. | Reasoned |
| Trust each checkpoint's own slot set, and repeat for slots not covered yet | Chosen. The routing map is only a hint where to ask. | Tested under continuous migrations |

The command is one more receiver of the transfer protocol, with a file registry and a staging table
per part. Resumption and incremental backups needed no code of their own: the previous backup's files
are staged files, which a download reuses by content. Copies have different files, so the manifest
remembers the source copy; after that copy is replaced, the shard's next backup is a full one.

## Restore into a cluster with another hash seed

Value segments index keys by a digest under the cluster's secret seed, so a new cluster cannot import
them as they are. That was overlooked when the seed was made cluster-wide.

| Option | Verdict | Evidence |
| --- | --- | --- |
| The new cluster adopts the backup's seed | Rejected. Every copy would have to be empty and reopened at once, and single slots could not be restored into another live cluster. | Reasoned |
| Replay the backup as client commands | Rejected. A large sorted set would be visible half restored, and each member would pass through three logs. | Reasoned |
| The command rewrites value segments under the target's seed, and the primaries import files | Chosen. Range runs do not depend on the seed and are sent unchanged. The cost is scratch space for one run. | Reasoned |

## Retrying a restore

Until 0.3.0 a restore was retried like a backup, on the wrong guess that importing the same files twice is harmless. It now commits in a
second step, and asks for the outcome before any retry. [Bug 18](bug-018-restore-repeats-import.md) has the options.

## Repairing what the scrubber finds

Fetching only the damaged file is impossible, since no other copy has that file. Re-importing only its
slots would need another copy's state at exactly this copy's applied address. The scrubber therefore
causes an ordinary full sync. It waits for two other voters first: latent damage in two copies would
otherwise turn a shard that serves into one that does not.
