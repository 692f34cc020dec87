# Bug 135: idle cluster writes etcd log

Found by an independent tester (model), external contracts.

**How it shows.** Idle nodes append to the log of an authenticated etcd 3.5.

**Cause.** Some releases of etcd show a member's status, and with it the alarms, only to root. The health check then
sent a transaction instead, every 4 s, and each one is an entry in etcd's log.

**Fix.** After that denial it reads the alarms from `GET /health`, which needs no permission and appends nothing. The
transaction remains for when that page fails too.

**Test.** `EtcdLoginTest.ListsAlarmsWithoutPermissionForTheMemberStatus`, which failed before the change.
It uses a scripted gateway whose replies follow etcd's source. With etcd 3.5.30 and three idle nodes, the tester's script counted 35 Raft entries in 40 s
before the change, and 2 after it. With `--enable-v2`, etcd answers `/health` through its log.

**Cost.** Only the first alarm is named, without its member.
