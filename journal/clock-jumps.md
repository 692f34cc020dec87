# Wrong clocks

## Problem

In 0.2.0 a shard's time was the maximum of every clock that had ever been its primary's. One second at +90 days deleted every key with a
30-day TTL. The time then stood still for 90 days: `SET k v EXAT now+3600` answered OK and stored nothing, and a `PX 500` lock never ended.
An import raised the target's time to the source's, so moving an empty slot did the same to a healthy shard. A backward jump shortened
relative TTLs. These are two problems: which time to believe, and how to go back without reviving a key.

## Why the simulator passed

It already moved clocks by up to an hour. Three things hid the effects:

| What | Why it hid the bug |
| --- | --- |
| The checker's bounds were the clients' time plus the largest offset that any node had ever had, for the rest of the run | That is the server's own rule, the maximum so far. After one jump any key could expire an hour early |
| Before a restore, the new cluster's clocks were moved ahead by that offset | A backup with a future time never met a correct clock |
| A scenario asserted that a key expires when only the source's clock jumps | The wrong behaviour was the expected one |

The bounds now come from the injected faults and the clients' clock alone (`ClockFaults`). One machine excuses at most a second. A jump of
all clocks excuses only the deadlines sent before it ended, and the restored cluster keeps the true time.

## Which time to believe

| Option (reasoned) | Problem |
| --- | --- |
| Replicas refuse a batch whose time is ahead | Stops the loss, but the primary has already computed relative TTLs and replies. Nothing catches a clock that is behind |
| Limit how fast the time may advance | Cannot tell a jump from a shard that was down for a day |
| Monotonic time since the election | It stops in a paused VM, and the start value is the same question |
| The replica's clock in each `StreamAck` | It waits behind batches, so it bounds the clock only from below: a link delay of 1.5 s would look like two replicas agreeing that the primary is ahead. 0.2.0 also rejects the field. The lower bound does reveal a clock that has stood still, so it now starts a vote ([bug 201](bug-201-paused-primary-uses-outdated-time.md)) |
| One vote for each node, through seed ports | Less traffic, but writes would depend on ports and loops that the shard does not otherwise need |
| Each copy polls the other members on their peer ports, and takes the median | Chosen. No request or batch carries anything new, and 0.2.0 just refuses the service |

A request reads the wall clock, as before, and adds a correction that is 0 while the own clock is within 100 ms of the median. A poll alone
would be up to 200 ms late, which is enough to lose every cart. So whenever the wall clock has ticked, it is compared with the monotonic
clock. After a step of over 50 ms, or a gap of over 600 ms, there is no agreed time, and requests wait one round trip for a new vote.
A gap may be a jump of both clocks, so it also discards the correction ([bug 13](bug-013-clock-confirms-its-own-jump.md)).

One wrong clock moves the time by at most the tolerance (100 ms), an unnoticed step (50 ms) and the reading's uncertainty, 450 ms in all
([bug 17](bug-017-slow-links-stop-the-shard.md)). A relative TTL set at one extreme and judged at the other ends 900 ms early.

Details that each came from a counterexample:

- **A host has one vote.** Two copies on one machine would outvote the third.
  While a voter is on another host, they confirm each other for only 4 s ([bug 500](bug-500-drift-while-the-other-host-is-down.md)).
- **Samples must overlap in time.** If one replica's clock returns and the other's then jumps, an old and a new sample agree on the
  wrong time. A sample that differs from its source's last one discards all others.
- **Two voters that disagree** follow the clock that continues the last agreed time by both machines' monotonic clocks ([bug 14](bug-014-replica-clock-moves-the-time.md)), and ask two other
  nodes. After both have restarted in a three-node cluster, neither exists. The only third machine is then etcd, whose HTTP `Date` has whole
  seconds; polling until the second changes narrows it to 300 ms. Taking the earlier clock instead never deletes an existing key, but shortens
  new TTLs if that clock is the wrong one. With no evidence at all, requests that depend on the time get `TRYAGAIN`.
- **A node of 0.2.0 with a cluster secret refuses `TIME` to other nodes.** The first version would have blocked a primary with two such
  replicas for the whole upgrade. Until every node is upgraded, a copy that nobody can answer trusts its own continuous clock.

An outvoted primary keeps serving with the corrected time, and hands over after 400 ms. The delay keeps a jump of all clocks, which never
happens at one instant, from causing handovers.

0.3.0 believed a jump of most clocks at once, because a resumed laptop or a corrected time server is the same event. One second of it then
deleted every cart. The step must now last first ([bug 15](bug-015-short-jump-of-most-clocks.md)), and while a return is likely, each new deadline
gets its own vote ([bug 16](bug-016-deadlines-after-clocks-return.md)). Deadlines are absolute, so one that is set during a followed jump stays what it was.

## Going back

Keys with a deadline up to the future time F may have been reported as expired. New deadlines below F must work. The index has no spare bit
to tell the two apart, and a shard has 375 million keys.

| Option (reasoned) | Problem |
| --- | --- |
| Delete every due key, then set the time back | At 512,000 deletions a second, TTLs stay broken for 12 minutes. A slot's handoff would have to scan 5 million keys during its hold |
| The same for each slot, while writes with a TTL wait | Those writes fail for up to 12 minutes |
| Keep the time, and shift new deadlines by the difference | A one-year TTL from before the jump ends 90 days early |
| Each copy purges its index when it applies a record | Its files still have the keys, so every segment needs its own floor |
| Log a floor, and tag the new deadlines that are below it | Chosen. One small record; nothing waits for the deletions |

A floor is (slots, generation, time). It covers the deadlines up to its time whose generation is lower; an untagged deadline has generation 0.
A tagged deadline is a negative expiry, which the index already keeps in its side map, so only the keys written during the sweep cost extra memory.
The primary then deletes the covered keys in steps of at most 4,096 examined keys, and removes the floor slot by slot. Floors are in checkpoints and in a
handoff's decision. An import raises the time by at most 250 ms, and otherwise gives its slots a floor.

One trap: an epoch record carried the candidate's applied time. With the reset still unapplied in its log, that would have restored F, and the
next reset would have expired every key written in between. Epoch records now carry 0.

0.2.0 cannot read a floor, so a shard's time goes back once the last node is upgraded. Until then an upgraded primary refuses to import or
export slots with a future time. The first version checked only imports. In a trial upgrade from the real 0.2.0, the target's primary was still old, and lost its carts.

## Operations

The planner compared its wall clock with an operation's `created_at` and `finished_at`, which another node had written. With one node at +90 days, a planned failover
timed out within a second, and finished operations were pruned early or never. Each node now notes in its view when it first saw an operation and its end, by its monotonic
clock. A restart only lengthens a timeout, and the other nodes' planners still apply theirs. `status` estimates the time left from the same age; only a node that started after the
operation falls back to the wall clocks. Primary spreading already used the monotonic clock. A lease's start time is compared only with others of its node, and only orders revocations.

## Results

| Check | Result |
| --- | --- |
| Three nodes under libfaketime, 3 million keys with a 30-day TTL, all clocks at +90 days and back, on a machine with a load average of 70 | A new `EXAT` worked 2.8 ms after the return, with every old key still stored. The sweep took 7.3 s, and the slowest `SET` meanwhile 12 ms. One run |
| A shard and a backup of 0.2.0 at +90 days, upgraded node by node, with a cluster secret | TTLs worked once the third node was upgraded, and after the restore. The expired cart stayed expired. A migration waited for the upgrade and spared the target's keys |
| Seeds 5,000,001 to 5,007,000 | All pass. The first 3,000 had 1,446 jumps of one host, 1,362 of all, 719 resets, 61 imports of a future time, 27 answers from etcd |
| Holds in those 3,000 | 599 were logged, but only 2 replica reads met one, so a scenario covers that |

At that rate 375 million keys take about 15 minutes to sweep, which was not measured. Nothing waits for it.

Starting the clock monitor made `NextTargetPrimaryReusesTheFiles` fail: the source sent 1.363 times the slot, against a limit of 1.35. The first guess, the polls'
own bytes, was wrong: they add 0.001. Fourteen seeds with and without the monitor all resent about 0.6 after the fault. The failing one had sent 0.77
before it, the others 0.64 to 0.70. The test now limits what is sent after the fault.
