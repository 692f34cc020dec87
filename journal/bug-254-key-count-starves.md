# Bug 254: DBSIZE fails while scripts overlap on a slot whose keys expire

**Found by** an independent tester (model), time and replies. It is a regression of the fix of bug 241, which stays because that bug was a wrong answer.

**Symptom.** Two clients repeated a script of 0.2 s, each on a key of its own, while up to 200 other keys of that slot expired per second. DBSIZE got `TRYAGAIN`
after 8 s in 4 of 4 calls, on the primary and on replicas. With eight clients and scripts of 36 ms, one call failed and one took 3.9 s. Version 0.3.0 answers at once.

**Cause.** Each attempt of `CountLiveKeys` takes a new time, so it meets the hold of a script that has started since the previous attempt.

**Fix.** A count first waits for the holds that preceded it, as before. If later holds then block it, it is starved: the primary starts no script or EXEC that writes, also
none that has waited for a lock, until the count has begun an attempt without a hold. A replica reports a starved count in its acknowledgements. Each report delays those writes for 150 ms,
but only while the primary has a hold itself, so a stalled replica cannot stop them. A request is delayed once, for at most 8 s. The count still uses one applied address and its logged time.

| Rejected (reasoned) | Problem |
| --- | --- |
| Holding only a script's declared keys, and restarting it if it adds an expired one | A script must see the keys that were alive when it began |
| Keeping the first count if no held key changes | A script that copies a held key makes that count one that the shard never had |
| Delaying new scripts from the first attempt on | One long script and a periodic DBSIZE would stop all short ones |

**Test.** `ExpiredKeyTest.OverlappingScriptsDoNotStarveAKeyCount`, on the primary and a replica. It failed before.

**Cost.** During a starved count, the shard's new scripts and EXECs that write wait for the longest running one in a slot with expiring keys, and 150 ms more for a replica's count. Each of the count's
two waits has its own 8 s. Format level 4: a field in `StreamAck`.

**Limit.** A primary of 0.3.0 is not told of a replica's count. Single commands are not delayed; they hold a slot only if one of their own keys expires while they run, or they lock the whole slot.
