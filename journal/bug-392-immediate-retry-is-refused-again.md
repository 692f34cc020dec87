# Bug 392: an immediate retry was refused again

Found by `LongQueueOnAKeyRefusesOnlyItsNewRequests` with `PINKV_SCENARIO_SEED=101`. It was never
released, and cost a retry but no order.

**Causes.**

1. A refusal ends only if it was sent before the next input arrived. The shedder used its current
   count of sent replies only if the arrival had exactly the time at which the connection noticed it.
   Any delay between the two selected an older count. It now compares the arrival with its last send.
2. The rest of a pipeline releases the held refusal. If that rest had no refusal of its own, nothing
   was held, and the retry came within the 250 ms. Its first reply is now held instead, until the
   pipeline ends or more input arrives. A connection that counts as a multiplexer is exempt.

**Wrong guess:** that the second cause explained the seed. It was the first.

**Tests.** That test with that seed, and `ImmediateRetryExecutesAfterAPipelineThatArrivedInParts`.
