# What the simulated disk and network may do

All choices are reasoned. The aim is to allow everything that the interfaces allow, even where ext4 is
more orderly, and nothing else: an impossible fault produces a failure that nobody should fix.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Unsynced data at power loss | Drop all of it: never produces a hole before valid data | Each block is old, new or torn. The loss probability is drawn per file (5%, 50% or 100%), because a fixed one almost never loses only one of many blocks, or all. |
| A torn block | Random bytes: any header check rejects them | Some leading sectors are intact. |
| What a sync covers | Everything up to its completion | Only changes that completed before it started. |
| A failed sync | A retry succeeds | The earlier writes stay undefined for good. |
| Directory changes | Lose a suffix, as a journal does | Each is undone independently, except that a change which depends on an undone one is undone too. Full independence could leave a renamed file with no name or two. |
| Partition | Drop bytes | Hold them until the link heals, since TCP leaves no gaps. Resets are a separate fault. |
| Power loss, seen by a peer | Close the connection | Silence, until the machine is back or keepalive expires. Otherwise failure detection would go untested. |
| Duration of a turn | Zero: a yielding loop stops the clock | 2 to 30 µs. |

Not modelled: CPU cost, several event loops on one machine, acknowledgements blocked by a one-way
partition, and the space that a removed but open file occupies. A crashed process's pending writes
complete before its successor starts.

One contract suite runs on both runtimes to keep their fault-free behavior the same.
