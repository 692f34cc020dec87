# Bug 471: one PUBLISH to many subscribers exceeds `memory`, and causes a failover

Found by independent testers (models), serving and data types. Open; no fix has been attempted.

**How it shows.** On 0.5, one message of 1 MiB to 2,000 subscribers that read promptly took a node
of 1 GiB to 3 GiB, and its shard failed over. Since the fix of [bug
442](bug-442-patterns-stall-nodes.md) a delivery yields between subscribers, and that case peaks at
138 MiB. But 8 MiB to 300 subscribers that did not read for 20 s still reached 2,463 MiB, with a
failover.

**Suspected cause,** from reading. `ReplyQueue::AddPush` copies the message for each subscriber, and
checks only the bytes that were unread before it.

**Proposed fix.** One buffer that all subscribers share.

**Tempting, but wrong** (reasoned). Closing the subscribers that do not fit would disconnect healthy
clients.

**Test.** `tests/known_bugs/cases/message_fan_out_exceeds_memory.py`, an expected failure that may
miss, because it depends on timing or load.
