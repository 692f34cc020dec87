# Bug 486: a disk overload refuses cached keys most of all

Found by an independent tester (model), limits. Fixed.

**How it showed.** Eight multiplexing connections exceeded the disks' read IOPS. 7 to 22% of the
GETs for cached keys were answered, and 20 to 44% of the others, while the node used 0.18 cores.

**Cause.** A connection parses nothing while its batch waits for the disk. `LoadShedder::JudgeBatch`
took the age of the input behind it for a CPU overload, which refuses whole batches. Busy slots were
most often among the refused ones, and so stayed refused. The disk's own estimate never reached its
limit, because eight connections have only eight batches there.

**Fix.** For 100 ms after an admitted batch during which the port read the disk, a multiplexer's age
counts as disk delay. Only its cold reads are refused, and without them it catches up at once. If
it is still late after that time, the loop is the limit, and everything is refused as before. The
tester's load now gets 100% of its cached keys and 54% of the others.

**Cost.** If both the CPU and the disk are in use, a multiplexer's full refusal begins up to 100 ms
later (reasoned).

**Rejected** (reasoned). Subtracting the sum of a connection's waits from the age needs to know
which of them followed the input's arrival. A limit above 100 ms would only move the queue. A report of
each batch's loads would miss the large values that a request reads itself.

**Test.** `OverloadTest.OverloadedDiskAnswersTheCachedKeysOfMultiplexers`: 935 of 12,800 before, and
12,787 now. `MultiplexingClientsKeepTheirGoodput` had required more refusals than answers, which
held only because cache hits were refused. It now requires five times as many answers, more refusals
than the disks can read, and a timely reply to 90% of the requests.
