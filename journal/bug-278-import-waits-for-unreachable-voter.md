# Bug 278: an import waited for ever for a voter that accepted no connections

Found by an independent tester (model), core. Fixed. 0.3.0 has it too.

**How it showed.** A stateful firewall reset new connections from the target's primary to one replica. A migration of one key stayed at 100% without a detail, and `repair-delay` moved nothing.

**Cause.** Staging ignored connection errors, because an unreachable voter was expected to lose its vote. This one kept its log stream. For the same reason `copy_unreachable` covered only
learners. The wait was as endless if the voters could not connect to their primary, and `restore` shares the code.

**Fix.**

- The primary polls each member that has not staged the files. After 6 s without an answer the import goes on without it, provided that another voter can commit. That member fetches the files when
  it receives the record, like one that was down.
- If a needed voter's staging keeps failing for 15 s, the attempt fails with both nodes' names. No record is logged by then, so committed and prepared imports are not affected.
- The primary's node also probes voters, so such a copy raises `copy_unreachable` and moves after `repair-delay`.

**Rejected, by reasoning.** Demoting the voter gives up a copy that still acknowledges writes. Skipping a voter that answers but cannot download would end its log stream at the record.

**Tests.** `MigrationDoesNotWaitForAnUnreachableVoter`, `MigrationReportsAVoterThatCannotStage` and `VoterThatOnlyItsPrimaryCannotConnectToIsMoved` in `InboundScenario`.

**Cost.** One TCP connection to each replica per twentieth of `repair-delay`. A skipped voter's disk space and memory are not checked before the record, and it loses its vote if its download takes over 3 s.

**The other direction.** Found by an independent tester (model), histories; 0.3.0 has it too. The probes go from the primary to the voter, but the voter opens the download's connection.
If it could not, every attempt failed.

- After a failed connection, the primary has the member download from a voter that has staged the files. It then keeps its vote. This uses `RelayedStageRequest`, so the protocol is unchanged.
- If the member still fails after 15 s, it counts as unreachable, so the import goes on if another voter can commit. It acknowledges nothing without the files, and so loses its vote at the record.
- A relay whose own download ends without an offer fails its receivers. The first attempt lacked this: with dropped packets, the healthy voter waited behind the retries of the blocked one.

Connections that the primary opens for the voter would keep its vote in the second case too. That was not built, because it needs a new protocol for every stripe of a download.
The tests are `VoterThatCannotConnectToItsPrimaryStagesFromTheOtherVoter` and `MigrationDoesNotWaitForAVoterThatCannotConnect`.
On real processes with dropped SYNs, one run each, `migrate` and `restore` took 21 s for either replica, and 31 s if it reached neither copy.
In the second case the shard has two voters until the link works or the copy is moved. So it has if the other voter needs over 15 s longer than the primary to stage the files.

**A further cost,** from that tester. If another copy dies just after the handoff, writes wait for the skipped voter's download: about 10 s for 10 MB at 1 MB/s.
