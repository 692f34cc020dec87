# Bug 471: one PUBLISH to many subscribers exceeds `memory`, and causes a failover

Found by independent testers (models), serving and data types. Open; no fix has been attempted.

**How it shows.** One message of 1 MiB to 2,000 subscribers that read promptly takes a node of 1 GiB
to 3 GiB, and its shard fails over. With 20 subscribers the peak is 70 MiB.

**Suspected cause,** from reading. `SubscriberHub::DeliverMessages` yields only between messages.
`ReplyQueue::AddPush` copies the message for each subscriber, and checks only the bytes that were
unread before it.

**Proposed fix.** One shared buffer, and yielding between subscribers.

**Tempting, but wrong** (reasoned). Closing the subscribers that do not fit would disconnect healthy
clients.

**Test.** `tests/known_bugs/cases/message_fan_out_exceeds_memory.py`, an expected failure that may
miss, because it depends on timing or load.
