# Bug 449: without etcd, a failover inside a handoff leaves the slots unserved

Found by an independent tester (model), moves. Open; no fix has been attempted.

**How it shows.** etcd is down, and the source's primary crashes between replicating the handoff
record and answering the target. The source's new primary redirects the slots, and the target
answers TRYAGAIN until etcd returns. Nothing is lost. The window is one commit, which the script
widens.

**Suspected cause,** from reading. `SourceShard::FindPrimary` knows only the primary that etcd
names. The fallback in `FetchHandoffOutcome` gets the decision from a voter, but then needs etcd to
confirm it. The scenario for this case restores etcd after 5 s, so it passes.

**Proposed fix.** Asking every voter, and taking a serving primary's answer as final.

**Tempting, but wrong** (reasoned). Trusting a replica's answer without etcd would bring back bug
190.

**Test.** `tests/known_bugs/cases/handoff_waits_for_etcd.py`, an expected failure that may miss,
because it depends on timing or load.
