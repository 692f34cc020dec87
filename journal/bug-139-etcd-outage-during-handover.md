# Bug 139: etcd outage during handover

Found by an independent tester (model), replication.

**How it shows.** An etcd outage that begins inside a planned handover stops the shard.

**Cause.** A handover is two swaps in etcd, and the serving primary is sealed between them. Without the second, nobody
served.

**A wrong conclusion.** A review held that no fix exists, because serving on a reservation is unsafe. etcd still names
the old primary P. The successor S commits with the third voter B and dies; P is trusted, seals alone and lacks the
write. That is right for commits with B only. The seal rule covers each pair of P and another voter, and P with S is
such a pair.

**Fix.** If the activation is not known after 200 ms, S serves *provisionally*, and keeps trying to activate:

- It counts only P, once P has the epoch record. A rival that starts from the old record must seal P or S, which stops these commits and finds them. If the candidate is P itself, any
  voter that has the epoch record counts.
- An activation that was sent may still be applied. So it counts no voter that one of them demotes, and later attempts demote nobody. P with S is then a pair of the new record too.
- Commits also wait for a voter on another host under both records, if there is one.
- If S alone lacks etcd, it steps down once it has `etcd_fails_locally`, and another voter is elected.

No record or message changes, and the seal rule is the same, so older versions are safe as rivals.

**Rejected.** A joint record that names both primaries would let S commit with B too, but needs a new format level and a
new seal rule.

**Tests.** Two of the `ProvisionalPrimaryScenario` tests failed before the change; the third guards the last point.
`tests/model/reconfiguration.pml` has the new step, which may start whatever has become of the reservation. With
`WEAKEN_SERVE_ON_RESERVATION`, which counts B, Spin finds a lost write.

In 1,854 simulator seeds, which all passed, a candidate served provisionally 66 times.

**Cost.** None in a handover that etcd answers. A candidate whose activation fails gives up 500 ms later if the old
primary was sealed.

**Remaining.** Until etcd returns, the shard needs both P and S. So if the handover was for P's shutdown, the shard
stops when P exits.

The fix caused [bug 191](bug-191-provisional-primary-outlives-its-voter.md).
