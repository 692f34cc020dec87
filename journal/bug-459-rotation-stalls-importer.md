# Bug 459: a rotation of secrets silently stalls an importer

Found by an independent tester (model), secured cluster. Open; no fix has been attempted.

**How it shows.** The administrator password or the cluster secret is rotated by the runbook, in the
importer's files too. After the next failover the importer applies nothing, and prints `following`
without a cause. `import finish` refuses, so nothing is lost. By the code, it exits after ten
minutes.

**Suspected cause,** from reading. The command reads its secrets once. `RouteSlots` drops the error
of fetching the layout, and `HandleReply` treats a refused login as unavailability.
`WatchRecoveries` drops the same error.

**Proposed fix.** Reading the files at each login, and reporting a refused login.

**Tempting, but wrong** (reasoned). A sentence in the runbook would leave the error hidden, and rule
out rotations during an import of days.

**Test.** `tests/known_bugs/cases/rotation_stalls_importer.py`, an expected failure that may miss,
because it depends on timing or load.
