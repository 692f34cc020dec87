# Bug 400: a former member vouched for an old disk

Found by an independent tester (model), elections, on real processes.
[Bug 373](bug-373-older-snapshot-erases-stop-claim.md) had left it as reasoned.

**How it showed.** A replica's watch stalled while another replica was replaced. It stopped in order,
started without etcd from an earlier snapshot, and committed with the primary. It then returned with the
disk of its stop, and the replaced node confirmed that. INCR had acknowledged 26, and GET returned 1, in
4 of 4 runs.

**Cause.** A stop named its peers by its own outdated view, whereas a start without etcd told only the
current members.

**Fix.** The [new rule](bug-399-late-stop-record.md) takes the members from the record that the next
registration replaces by compare-and-swap. That alone would trust a member that has gained or regained
its role after the start without etcd. So a membership change also writes the incarnations that its
primary knows, which fails the comparison in etcd. The model needs both.

**Cost.** See bug 399.

**Tests.** `OutageScenario.FormerMemberConfirmsNoStop`, `StoppedCopyTest`, and
`former_member_vouches_for_a_stop.py` on real processes.
