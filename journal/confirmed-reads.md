# Reads are confirmed by a round trip, never by a clock

## Problem

No client may see its reads go backward (P2), across connections, copies and failovers, with stock
clients.

## Options

| Option | Verdict | Evidence |
| --- | --- | --- |
| Leader leases | The first draft, and wrong. A hypervisor pause can stop the guest's clock, so a deposed primary would still believe in its lease. | Reasoned |
| Session tokens on replicas | Rejected. Stock clients carry nothing from one connection to the next. | Reasoned |
| A confirmation round on the primary, a read index on replicas | Chosen. One round trip per batch of reads, no disk. | Reasoned |

## Savings found while implementing it

- A write needs no round. A voter acknowledges its batch after the write arrived, under the same
  epoch, which is the confirmation.
- A voter's read-index request is its own round. It was sent after the reads arrived by a voter
  that was not sealed, and is answered by a primary that is not sealed, and a new epoch must seal one
  of the two. A replica read costs one round trip instead of two. Learners serve no reads.
- The commit address gets no message of its own. It rides on the next batch, read index or
  heartbeat, which saves a send per commit and replica. Only a replica read needs it promptly, and
  that asks for it.
