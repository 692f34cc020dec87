# Bug 548: with one shard down, an export never writes a key

Found by an independent tester (model) of the export's fixes. One of two shards had lost its nodes.
An export to an empty server printed `starting` for ever, and named no cause. It was a regression
from the fixes of bugs 423 and 425.

Before its first write, the export needed every shard to pass a [log barrier](log-barrier.md), or
the whole archive to stand still for 5 s. The stopped shard never passed, and the other one's events
restarted the 5 s twice a second.

Now the events of a shard that has passed are no progress. Once the others have stood still for 5 s
at the ends of their archived logs, the export names them in its warning and goes on.
`--follow --replace` still waits before it deletes keys, and names them too. Cost: none.

Test: `test_exports_the_archive_of_a_stopped_shard` in `test_export.py`.
