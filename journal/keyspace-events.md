# Keyspace events

**Problem.** Reminders for abandoned carts and Spring's indexed sessions need events, above all
`expired`. The log cannot supply them: a deletion has only a digest, and a record does not say which
command wrote it.

## Where events come from

| Option | Verdict |
| --- | --- |
| A call in each handler, as in Redis | About 60 call sites, each of which a new command can forget. For tracking, a forgotten call is a stale cache. |
| Annotations in the log | Every copy could publish, but each write would log its key again, and replicas apply late |
| **Observe the command from outside** | Chosen |

While events or tracking are on, an observer runs each handler. It notes the presence of each key
before and after, and which keys and collections the transaction has written. One table then maps
the command to its event names, and `new`, `del` and `expired` follow from the presence. A unit test
fails for a write command without a row. While both are off, a request pays one test of a flag.

The comparison with Valkey, on 12,000 random commands, corrected the first table in one way: RENAME,
COPY and RESTORE have `new` even if they replace a key. Two differences stay, because the data
differs or Valkey is silent about a change: MSETEX with a past deadline, and a BITFIELD that only
extends its string. Valkey's CONFIG GET also omits `n` beside `A`; pinkv's value can be set again.

## Who gets them

In Redis Cluster an event stays on its node, and replicas repeat it. Clients therefore subscribe on
every primary. Publishing events to the whole cluster would give those clients 240 duplicates, and
keeping them on the primary's port would silence a subscriber after a failover. So each topic names
the shard of its port, and the primary sends an event to the subscribers of its shard on any node.
A seed port has no shard, and gets all. That needed no further mechanism.

## The name of an expired key

The key index has digests. While someone can receive `expired`, the active expiry first reads the
names of the due keys, eight at a time, and then checks each key again before it deletes it. The
broker counts the topics that can match an event, so a setting that nobody subscribes to reads
nothing. A write that replaces an expired key publishes `expired` itself, because the active expiry
will never see that key.
