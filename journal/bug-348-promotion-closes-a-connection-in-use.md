# Bug 348: a promotion closes a connection in use, and misses a recent redirect

**Found by** simulator seed 4129 and a reviewer (model), in the second fix of
[bug 8](bug-008-pipeline-runs-after-refusal.md). No release has that fix.

**Symptoms.** After two consecutive planned failovers, a request crossed the close of its connection,
so its client could not know the outcome. And if the seal followed the redirect within 250 ms, the
connection stayed open and the stalled rest of its pipeline executed. The original test case of bug 8
had that timing; its replacement waited a second before the failover.

**Fix.** The third fix in the entry of bug 8: a redirect less than 5 s old is renewed at the seal.

**Tests.** `test_rest_of_a_pipeline_is_redirected_after_an_immediate_promotion` fails without the fix.
`RequestOrderTest.RecentlyRedirectedConnectionIsRedirectedOnceMoreAfterAPromotion` has the timing of the seed.

## A renewed redirect named a copy that was gone

Simulator seed 551 then failed without any fault. A replica had redirected a client to the primary of
a node that was being replaced. Two seconds later that replica was promoted and renewed the redirect, and
the client got it after the old copy had closed its port. After a crash the target is dead too. A renewed
redirect now names the promoted copy itself. The client's retry then executes, because the copy drains
the pipeline before it answers.

## The renewal stalled multiplexing clients

ioredis and GLIDE never pause on their one connection, so a renewed redirect held their replies until the draining gave up. Release 0.4 had no such stall.

| Option | Verdict |
| --- | --- |
| A shorter hold for these clients | GLIDE's timeout is 250 ms, and a hold below one retransmission timeout no longer covers a stalled pipeline |
| No renewal for them | Their explicit pipelines could be reordered again |
| Close the connection instead | That is this bug |
| Let the redirects expire first | Chosen |

`pinkv failover` now waits, for 7 s at most, while the successor has such a client and has redirected a request in the last 5.5 s. A failure or a stop does not wait.
With a second failover 1.5 s after the first, the longest pause of writes fell from 0.97-1.06 s to 0.03-0.06 s, and the command took 4.1 s instead of 0.1 s (three runs for each client,
on a busy machine). `RequestOrderTest.PlannedFailoverWaitsUntilTheRedirectsOfAMultiplexingClientExpire` tests it.
