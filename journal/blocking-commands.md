# Blocking commands

**Problem.** Every job queue waits in BRPOP, BLMOVE, BZPOPMIN or XREADGROUP. A wait inside a
transaction would stall handoffs and hold locks. A waiter also has to be redirected when its slot
moves, and must not pop for a client that has gone.

**Design.** A handler never waits. It writes its null reply and names its keys, the executor rolls
the attempt back, and `ExecuteBlockingRequest` runs it again later. Each attempt is an ordinary
request, so routing, throttling, clock checks and the rule of pipeline order need no special case.

## What wakes a client

All options but the last were only reasoned.

| Option | Verdict |
| --- | --- |
| A commit effect that each push adds | The pop would start after the push is durable, which is two commits per job. Every command that can create a key would need the call: RENAME, COPY, RESTORE, the STORE commands. Flushes, imports and replicas have no transaction. |
| A lookup of each write's keys in the executor | Misses the same three, and a script's undeclared keys |
| **A `KeyWatch` with a notifier** | The watch table already sees all of these, and costs a write nothing while it is empty. It fires before the commit, which is safe: the pop follows the push in the log, and its reply waits for both. |

So a pop joins the batch of the push that woke it (`PopSharesTheCommitOfTheWriteThatWokeIt`). A slot
that leaves modifies no absent key, so one task per port also wakes the clients whose route changed.

## Order

Only the first client of a key's queue watches it, and wakes the next one when it leaves. A push to
a key with 1,000 waiters therefore costs two attempts: the pop, and the next client's miss. Queues
are per key and type, or a BZPOPMIN would hide a list from the BLPOP behind it. Stream readers take
nothing from each other by position, so each has its own watch.

A new blocking request first waits until no earlier client of its keys is awake. Without that, a
worker that pipelines a push and a pop takes the job of a client that has waited longer. Each
attempt [checks that again](bug-419-later-pop-overtakes-waiter.md) when it would commit.

Redis serves waiters before the next command. Here a plain LPOP can still come first. Holding the
key for the waiter would let one client's slow attempt delay every other command on that key.

## Traps

- **The timeout's null reply is a read.** A deposed primary must not send it, so the timeout runs a
  last attempt, which commits with a barrier. The attempts before it start no round.
- **A client can leave during an attempt**, while that waits for a lock or the disk. The executor
  asks again in the step that commits. A half-closed connection counts as gone, because the server
  cannot tell the two apart before it has consumed the element.
- **A close follows all input,** and over TLS is a part of it. So a waiter [keeps
  reading](bug-408-close-behind-unread-input.md).
- **A waiting request looked busy.** It held back pushes, made a tick's commit wait for it, kept a
  stopping node for 5 s, and would have counted its wait as the slot's CPU time, by which slots are
  balanced. It now closes its reply while it waits, and continues as if it had just arrived.
- **A refused pipeline holds its replies until its input pauses**, which only a connection that
  receives can notice. A request therefore sends the earlier replies before it joins a queue.
- **The clock round of a request is the one after its arrival.** An hour later that proves nothing,
  so a wakeup counts as new input.
