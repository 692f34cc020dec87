# Bug 34: WAIT counted a replica that had the write only in memory

- **Found by** an independent tester (model), replication.
- **Symptom.** With a replica's disk frozen and its log stream reset, `WAIT 2` returned 2.
- **Cause.** WAIT, ROLE and `status` used the address at which the stream resumes. That is the end of
  the replica's log, including what it has not synced.
- **Fix.** The primary keeps each replica's last acknowledged durable address, and reports the lag
  from that. A voter without an acknowledgement in this epoch has none of its writes.
- **Rejected** (reasoned). Lowering the resume address, which also positions the log lease.
- **Test.** `HostScenario.WaitCountsNoReconnectedReplicaWithAStalledDisk` checks that lag.
- **Cost.** One map lookup per replica and acknowledgement; not measured.

**Without the fix.** With the lag taken from the resume address, the test sees a lag of 0 instead of 62 bytes.
