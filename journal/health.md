# What "healthy" means, and how a node finds out

## Problem

`status` and `/health` looked only at roles and catch-up. They said healthy while all writes waited
for 10 to 30 s, while the memory limit refused them, and under etcd's NOSPACE alarm, when no failover
can commit. Other new states (damage, clocks, certificates) needed the same five outputs: a status
line, a log line, a metric, a `/health` line and an alert.

## One mechanism

| Option | Verdict (reasoned) |
| --- | --- |
| A field in the node report for each state | Rejected. Each state would touch six files, and one of the outputs would be forgotten. |
| Flags in the node's etcd record | Rejected. The states that matter most are those in which etcd takes no write. |
| **Named conditions in a registry per node** | Chosen. The name is a metric label, so two alert rules cover all. The report is JSON with defaults, so 0.2.0 nodes simply list none. |

A stall that ends between two scrapes never holds an alert's `for` clause. So each node also counts how
often it has raised an unhealthy condition.

`/health` now fails on every node when etcd is down, although all shards still serve. A load balancer
must not act on that, so `/ready` keeps the earlier meaning.

## Stalled writes

| Option | Verdict (reasoned) |
| --- | --- |
| Report the backpressure state | Rejected. It knows one cause. Held slots, key locks and stalled disks are others. |
| A synthetic write every second | Rejected. An idle shard would write its log and take checkpoints. |
| Scan the connections for the oldest write | Rejected. It visits up to 10,000 sessions on the event loop, and one slow command would fail the cluster. |
| **Two counters and two addresses, sampled every 250 ms** | Chosen. A sample fails if fewer writes have finished than had started by the previous one, or if the log of the previous one is not applied. |

The request path gains two increments per write. The condition needs a second of failed samples, which a
failover does not reach. A single command that runs for over a second on an otherwise idle shard also raises it.

## etcd

An idle cluster must write nothing to etcd, and etcd checks write permissions only when it applies a
Raft entry.

| Probe | Finds | Raft entry | Used |
| --- | --- | --- | --- |
| Linearizable read | No connection, no quorum, a rejected password | No | Every 4 s |
| `/v3/maintenance/status` | Alarms | No | Every 4 s |
| `/v3/maintenance/alarm` | Alarms | Yes | Never |
| A transaction with a false condition and a put | Alarms, an exceeded quota, a missing permission, a stalled disk | Yes, but no revision | By `status`, and after any failed transaction until one succeeds |

Some releases of etcd 3.5 and 3.6 show the member status only to root
([etcd#21663](https://github.com/etcd-io/etcd/issues/21663)). There, `GET /health` replaces it: it needs no permission, and names the first
alarm. If that fails too, the transaction is used. No connection is reused after 10 s, because a failover needs new ones
([bug 65](bug-065-etcd-certificate-expiry-unreported.md)). With 3.4.23, a test checks that the Raft index of an idle cluster stays constant.

## The link between two replicas

Replicas talk to each other only in a failover, so a firewall rule between them stayed invisible until the
primary died. Each replica now sends the other the pre-vote request, which changes nothing, every 5 s. The
condition waits 6 s, because by then the primary has demoted a replica that is simply down. Without that wait,
one crash would fail `/health` on every neighbour.
