# Lazy coroutines, cancelled by destruction

All comparisons here are reasoned. Only the chosen design was built.

## Problem

A sync, a migration or an election is a long sequence of disk and network steps, and a role change or
a timeout can end it at any step. The simulator must run the same code from a seed, and must be able to
end a whole node at once.

## Options

| Option | For | Against |
| --- | --- | --- |
| Callbacks | No frames | Every sequence becomes a hand-written state machine. Each callback must check that its owner still exists. |
| Coroutines with stop tokens | Cleanup can await; the kernel can use memory in the frame | Every await has a cancellation path. Owners need an asynchronous join, so a deposed primary's tasks still run after the role change. |
| Stackful fibers | Ordinary call syntax | A stack per connection. Suspension points are invisible, so atomic sections are too. |
| **Lazy coroutines, cancelled by destruction** | Destroying an object stops its tasks synchronously. A simulated crash is a destructor call. | Cleanup cannot await. A task must not destroy itself. Kernel operations outlive their callers. |

## Consequences

- **Wake-ups go only through the run queue.** Resuming a waiter inside the notifying call would save a
  list operation, but arbitrary code, destructors included, would run in the middle of the notifier's
  update. With the queue, the code between two awaits is atomic.
- **File operations run in a `CancellationShield`.** They own their buffer and descriptor and finish even
  if the caller is gone. A cancelled write or rename can therefore land late, and a successor calls
  `WaitForCancelledOperations` first. The simulated disk applies cancelled operations late too.
- **Accept and connect use a poll and a nonblocking call.** Cancelling an io_uring accept can race with
  its success and lose a connection; cancelling a poll loses nothing.
- **Completions precede timers.** After a process pause, every timeout has expired and every heartbeat is
  queued. The first turn order put woken tasks and expired timers in one queue, so a timeout would have
  beaten any message that passes through two tasks. A turn now runs woken tasks to quiescence before it
  examines timers, and the loop polls again after reading the clock if a timer is due.
