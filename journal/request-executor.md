# The request executor

**Problem.** Every rule for running a request met in `RunTransaction`, a retry loop of 118 lines that
more fixes had changed than any other code. It needed a `ClientSession`, and so a socket. It
classified commands by lists of names, so a new command that sets a deadline would have skipped the
clock check without any sign. Pub/sub, tracking and blocking commands had nowhere to attach, and a
flat per-tick loop could not reuse a rule without its coroutine.

**Design.** `src/server/execution` has four parts.

| Part | Job | Suspends |
| --- | --- | --- |
| `AdmissionControl::Admit` | Every condition before a transaction. Returns a role, an event or a refusal | No |
| `AdmissionControl::WaitForEvent` | One wait for each event. It decides nothing | Yes |
| `RequestExecutor::CommitTransaction` | Every condition at the commit, and the reply's barrier | No |
| `RequestExecutor::Execute` | The loop over those three, about 40 lines | Yes |

A flat loop can call the two plain functions, and hand a request to `Execute` when the answer is an
event. The old code had a second copy of the routing conditions as a fast path (`IsReadyAsPrimary`),
because the first was a coroutine. It is gone. The failure of an attempt and of a clock check had the
same timeout logic twice; both now set `retry_cause`, and `Admit` applies the timeout.

The executor sees a client through `ClientState`: four virtual functions and the routing state.

| Rejected (reasoned) | Why |
| --- | --- |
| Moving `ReplyQueue` into the module | Half of it is flow control on the socket. |
| A template over the client's type | It would put the executor into every translation unit that has a session. Four indirect calls cost a few nanoseconds of a request's 4 µs. |

**Traits** are the upper bits of `Command::flags`, so a row gains no column. Where one default is safe,
it is derived: a write outside `@string` and `@keyspace` may stage members, and a write on several keys
needs the clock check unless it has `kIndependentKeys`. A write that was admitted without the check
aborts the process if it calls `Transaction::now`. The command tests set the same mode, so the first
test of a new command finds a missing trait. The assertion cannot see a command that removes a
deadline without reading the time, as PERSIST does.

**Effects** are closures in a vector of the transaction, so a restart drops them with it and an empty
list allocates nothing. After the commit they wait in one queue per port, whose task exists only
while it has entries. Three cases needed a decision:

- *Effects without writes,* such as a script that only publishes. As a read, its reply could be refused
  after the effect was released, and the retry would publish again. So it counts as a write: its
  barrier is the end of the log plus a new round, and an unknown outcome closes the connection.
- *A barrier's timeout* does not drop the effects, because the write can still commit.
- *An outdated time* withholds the reply of a logged write, but not its effects.

The settings that CLIENT commands change within EXEC stay in `ExecEffects`. They apply at once and are
undone, which is the opposite direction.

**Pushes** are kept beside the replies, each with the number of replies that precede it, so they do not
disturb the numbering of refusals. A push that is added while a request runs follows that request's
reply: the request may already have read the value that the push invalidates. A blocking command
will have to lift that while it waits. Pausing a subscriber's requests would not slow its publishers,
so a client that leaves 64 MiB unread is disconnected, or 64 KiB while client memory is scarce.

**One change of behavior.** A request that fails with a final error while an earlier read of its slot
is being refused now gets that refusal too, as the rule of
[bug 311](bug-311-read-is-refused-alone.md) requires.
