# The voters elect without etcd

## Problem

Every election made two swaps in etcd. While etcd was down, a dead primary's shard stayed down, and
with a slow etcd a failover took twice its latency, or never ended (bug 331). The
[logged membership](logged-membership.md) had given each shard its own configuration, but the
reservation still did five jobs:

| Job of the reservation | Replacement |
| --- | --- |
| It makes epochs unique | A copy votes once in an epoch |
| It proves who the voters are, and stops their changes | All voters but one reply and are trusted, and none has logged a change that the candidate's record lacks |
| It restores the promise of a restarted copy | That copy asks the other voters |
| It shows the candidate a `recover-shard` | The serving lease, from etcd or most nodes, before anybody is sealed |
| It tells the other nodes of the new primary | The primary announces itself |

## What it costs: a counterexample that no design avoids

Take a primary P and replicas A and B. P and etcd are reachable, B is silent, and A has restarted.

1. B has died, and A has crashed with a good disk.
2. A and B were cut off from P and etcd, elected B, and committed a write. Then B fell silent, and A
   restarted on a disk from before that election.

P, A and etcd have the same state in both. Version 0.4 resumes, which is right because the second
history cannot happen there. So of these three, a design can have only two:

- two of three voters elect without etcd;
- P and a restarted A resume without B;
- one rolled-back disk loses no write.

Spin finds the loss with a plain restart, in 83,991 states (`WEAKEN_RESTORE_VOTER_FROM_ETCD`). We gave
up the second. It matters only until P has demoted B, which takes 3 s while etcd is up. The shard
already waited in the two other cases of one silent and one restarted copy. An orderly stop, a copy
that its process reopens, and `drain-node --disk-lost` avoid the wait.

For the same reason a lone primary of three voters can no longer prove that it has every write, so
its `recover-shard` names a possible loss, and waits for the lease of the two others.

| Option to keep the second (reasoned) | Why not |
| --- | --- |
| Durable promises | The rollback erases them too, and they put a file sync into the handover |
| P checks that A's log has all that A acknowledged | An idle shard's old disk passes that |
| The promise in a file in memory that survives the process | Helps after a crash, but not after a power loss or in a container |
| Most nodes remember each election, and A asks them | Would work from five nodes on. It must also prove that those nodes have not restarted since. It is the next step if the wait matters. |

## Options for the election

| Option | Result |
| --- | --- |
| Epochs of (reservation, counter, copy) | Not needed. Votes make plain integers unique, and no format changes. Of two candidates in one epoch, the lower id takes back its own vote. |
| A fallback that runs only when etcd fails | Rejected: it would rarely run, and would first wait for a timeout |
| No reservation at all | Unsafe or less available. Without etcd, a seal must also cover the witness, so a shard with two voters could not recover from a power loss while its witness is dead. |
| **No reservation whenever the seal needs none, and a late one afterwards** | Chosen. Every ordinary failover takes this path. From the late reservation on, the epoch is an ordinary one, and its activation is the membership manager's first change. |
| Count restarted voters if all reply | Not built. Nodes that `recover-shard` took as stopped could then elect by themselves, and a learner's reservation could be forgotten. So after a power loss of the site, etcd must return too. |

A planned handover stays reserved while etcd answers within 200 ms. It needs the records anyway, and
clients then find the successor in etcd when the old primary redirects them.

## The model

`ETCD_OUTAGES=1` in `tests/model/reconfiguration.pml` lets a candidate or a restarted copy use any
record that etcd has ever had. Each rule has a weakening with a counterexample:

| `WEAKEN_` | Rule |
| --- | --- |
| `VOTE_TWICE` | One vote in an epoch |
| `ELECT_WITH_TWO_OF_FOUR`, `ELECT_WITH_ONE_OF_TWO` | All but one of at least three voters |
| `ELECT_WITH_UNTRUSTED_VOTER` | An old disk may lack a logged change |
| `ELECT_DESPITE_PENDING_CHANGE`, `ELECT_DESPITE_LATER_RECORD` | The voters are current |
| `SEAL_ONLY_PAIRS_OF_THE_PRIMARY` | A reserved seal covers every two voters |
| `STREAM_TO_LEARNER_EARLY` | No learner gets an epoch that only the candidate remembers |
| `LEARNER_SKIPS_PRIMARY` | Nobody asks a learner for its promise, so it must seal the primary |
| `RESTORE_FROM_PRIMARY`, `RESTORE_VOTER_FROM_ETCD` | A voter asks all other voters |
| `RESTORE_WITHOUT_WITNESS`, `RESTORE_FROM_OUTDATED_VOTERS` | Without etcd also the witness, and the voters of logged changes |
| `RESTORE_LEARNER_FROM_ETCD` | A rolled-back etcd may show a voter as a learner |
| `SUCCEED_WITHOUT_ASKING` | A closed copy's successor asks too |
| `REPORT_NO_CANDIDACY` | A candidate reports its epoch before it has sealed itself |

The last was missing from the design, and the first search with a restart found it: in a handover the
candidate seals the primary first, which could restart and ask it in between. `VOTE_TWICE` passed at
first, because a loss needs a fourth election. The model now asserts that no two logs have one epoch
from different elections. A late reservation below a rival's had no counterexample, and the code
refuses it anyway.

No search of the final rules found a violation. They used hash compaction, and one write unless noted.

| Copies (voters) | Elections after the first | Restarts | Disk faults | Changes | Late swaps | etcd rollback | States |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 (3) | 1 | 1 | 1 | 0 | 0 | No | 13,608,624 |
| 3 (3) | 1 | 0 | 1 | 1 | 1 | No | 25,253,938 |
| 3 (3) | 2 | 1 | 0 | 0 | 0 | No | 34,686,393 |
| 3 (3) | 2 | 0 | 0 | 1 | 1 | No | 11,258,147 |
| 3 (3), two candidates, one failing copy | 2 | 0 | 1 | 0 | 0 | No | 13,149,199 |
| 3 (3) | 2 | 0 | 0 | 0 | 0 | Yes | 4,145,836 |
| 3 (3) | 1 | 1 | 0 | 1 | 0 | Yes | 21,542,661 |
| 3 (2) | 1 | 1 | 0 | 1 | 0 | Yes | 17,892,564 |
| 3 (3), both rollbacks | 1 | 0 | 1 | 0 | 1 | Yes | 8,674,241 |
| 4 (4) | 1 | 0 | 1 | 0 | 1 | No | 39,014,420 |
| 4 (4) | 1 | 1 | 0 | 0 | 1 | Yes | 72,811,359 |
| 4 (4) | 2 | 0 | 0 | 0 | 0 | No | 16,428,563 |
| 4 (4) | 1 | 0 | 0 | 1 | 1 | No | 5,282,532 |
| 4 (3), one candidate, no write | 1 | 0 | 0 | 2 | 0 | No | 6,498,415 |
| 4 (3), the learner as candidate, two failing copies | 1 | 2 | 0 | 0 | 0 | No | 4,716,654 |
| 4 (3), succession, one candidate | 1 | 0 | 1 | 1 | 0 | No | 6,317,898 |
| 4 (3), succession | 1 | 0 | 1 | 0 | 0 | Yes | 3,478,612 |

A rolled-back disk together with a rolled-back etcd still loses a write once a change of the voters
is added: the deposed primary's late swap leaves two voters, of which the restarted one asks only
that primary. The guarantees already exclude that pair of faults.

The first model of successions lost a write too. Its successor had acknowledged a record before its
node closed the previous copy, which the code cannot do. It now starts afterwards.

Stopped without a violation: three copies with two elections and a disk fault on any copy (74 million
states), four voters with both rollbacks (31 million), and the parameters of
`STREAM_TO_LEARNER_EARLY` (32 million).

Not covered: liveness, the lease and `recover-shard`, a promise that is kept through an orderly stop,
and four copies with a disk fault and a change of the voters at once, other than in a succession.

## Telling the clients

| Option | Result |
| --- | --- |
| Only the shard's copies know | A client whose seed has no copy is redirected to the dead primary for ever |
| Nodes pull it, as they [borrow views](topology-replies.md) | Several rounds of 500 ms at 180 nodes, and redirects trigger no round |
| **The primary sends it to every node** | Chosen. It starts after 50 ms, so a healthy etcd is faster, and repeats every 2 s for nodes that restart. |

The announcement also lists the connected replicas, because the dead primary stays a voter.

## What went wrong on the way

| Symptom | Cause |
| --- | --- |
| A failover from a lost zone took 1 s longer | Commits waited for the zone of the dead primary, which the activation used to demote first |
| `recover-shard` waited for ever | Its survivor could not restore its promise, and so never adopted the announced epoch |
| An outdated voter that replaced itself during an election blocked it | Its successor asked the dead primary. It now inherits the promise in memory. |
| Five times as many failed elections after a restart of all nodes (66 against 14 in 20 restarts) | All copies became ready at the same instant, and one reserved again before the winner had etcd's reply. A copy now waits 150 ms after it sees a reservation, which left none. |

The first 2,300 or so seeds with a long failure of etcd found no wrong answer, but four shards that
never resumed after one empty disk:

| Cause | Fix |
| --- | --- |
| A closed copy's newest membership was the unpublished epoch record, which counted as a pending change, so its successor could not count for quorums | A record that changes only the primary does not prevent that |
| A primary whose other voters were all gone could not activate its epoch, and so could not promote their successors | It activates with the same voters |
| An outdated voter replaced itself after 6 s, although its primary had had no etcd to demote it. The empty disk then looked like the second one. | Those 6 s run only while etcd answers |

A fifth was a new shard with two members, which needs `recover-shard` after a lost disk as before.
Seven more were errors of the new seeds: four checks read the voters from the rolled-back etcd, and
three did not wait for the documented time after a long pause of most clocks.

## Results

| Case | Before | Now |
| --- | --- | --- |
| Write outage after the primary's process ends, with etcd's replies delayed by 0.3, 1.2 and 2.2 s (three real nodes on a busy machine, one run) | Twice the delay, and no end above 2 s | 0.1 s each |
| Power loss of a zone of 180 simulated nodes, until every node knows every new primary (`simulated_scale`, three seeds) | Not measured | 628 ms |
| The same while etcd is down | No end | 667 ms |

`test_client_outages.py` kills etcd and a primary under ioredis, node-redis, GLIDE and redis-py with
their default settings. Each resumes, and a new client starts from a seed without a copy of the shard.
