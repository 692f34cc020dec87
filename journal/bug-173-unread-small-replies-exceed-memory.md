# Bug 173: unread small replies exceed memory

Found by an independent tester (model), clients.

**How it shows.** Clients that pipeline reads with replies under 64 KiB, and do not read them, keep 1 MiB each. 1,000 of them gave 1,123 MiB resident
with `memory` at 256 MiB.

**Cause.** The limit of 64 KiB under memory pressure applied only to the socket's queue. Replies that wait for their barrier are held before that queue,
up to 1 MiB whatever the quota.

**Fix.** While half of the client memory is in use, a connection whose replies reach 64 KiB executes nothing until the held ones are sent. It also
keeps no empty reply buffer then.

**Test.** `ClosingConnectionTest.SmallUnreadRepliesStayWithinTheClientMemory`, which fails without the change.

**Cost.** Under memory pressure a pipeline waits for a barrier after every 64 KiB of replies. Each such connection can still hold 64 KiB and one small reply.
The same 1,000 clients now give 298 MiB resident, which is still above `memory`: the client memory is at least 144 MiB, whatever that setting.

**Still open.** In the expected failure `clients_exceed_memory.py --load replies`, 2,000 clients keep the node at 275 MiB. A run with 1,000 peaked at 350 MiB.
No further fix was tried. A bound that holds for any number of connections must close some, which leaves outcomes unknown, or make clients that do read wait.
