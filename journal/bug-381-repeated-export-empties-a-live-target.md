# Bug 381: a repeated export empties a target that clients use

Found by reading, in unreleased code. A supervisor that restarts `pinkv export --follow` could
delete everything that clients had written to Redis, in two ways.

1. The cluster is lost, so `--finish` cannot succeed, and the operator moves the clients anyway. A
   restart took the state key as permission to empty the target, without `--replace`.
2. The runbook's command has `--replace`, because its target is the old Redis. The process exits at
   the finish, a supervisor starts it again, and by then the clients are there.

The first is fixed by always requiring `--replace` for a target with keys. That makes the second
more likely, since operators will put the flag into their service files. So a finish must be
remembered.

| Where | Verdict |
| --- | --- |
| A key in the target | Certain, but its keys would never equal the cluster's |
| The target's script cache | Gone after a restart or a failover |
| The scratch directory | Gone with a container |
| **An object in the archive, named by the target's address** | Chosen. It needs write access, and the export warns if it has none. |

With that object, `--follow --replace` accepts only an empty target or an unfinished export. One
case is left: clients that use an unfinished target while a supervisor repeats `--replace`. Nothing
in Redis seemed to tell their writes from the export's; [bug
508](bug-508-restarted-export-empties-live-target.md) found a way.

Starting the runbook's export before `import finish` is as bad: it empties the live Redis, and the
import repeats that in pinkv. The export now refuses a server that has an importer among its
replicas.

Tests: `test_repeated_command_keeps_the_writes_of_the_targets_clients` and
`test_refuses_the_source_of_a_running_import`.
