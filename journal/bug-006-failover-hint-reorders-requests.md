# Bug 6: the failover hint reorders requests on a healthy shard

**Found by** an independent tester (model), commands. After another shard's primary was killed, `Promise.all([get(k), del(k)])` returned `[null, 1]` for about half of
the ioredis and GLIDE clients.

**Cause.** Healthy shards answered one lone read per connection with a made-up `MOVED`, so that clients would leave a frozen primary ([stock-client-outages.md](stock-client-outages.md)).
"Lone" meant that no further input had arrived yet. A multiplexing client writes each command by itself, so the DEL arrived just afterwards, and ran before the repeated GET.

**Fix.** The hints are removed. No safe form was found:

| Option | Why not (reasoned) |
| --- | --- |
| Redirect everything until the hinted request returns | GET is hinted, DEL is redirected, GET returns, a new SET executes, DEL returns and deletes it. |
| Wait for silence before hinting | The client can still send a write between the hint and its retry. |
| Answer the read, and send the hint out of band | These clients refresh their topology only on an error reply. |

**Test.** `TopologyReplyScenario.HealthyShardRedirectsNothingAfterAnotherPrimaryHasFrozen`, which is the hint's own test with the opposite expectation.
The three cases of `test_client_outages.py` with default settings tested the hint, and went with it. Their replacement requires only that the other shards keep working, and that all resume after the freeze.

**Cost.** With default settings, ioredis, node-redis and GLIDE again wait for a frozen primary for the whole freeze, as on 0.2.0, instead of 0.7 s. The timeouts in
docs/clients.md bring the first two to 1.0 and 0.7 s. GLIDE has no setting that helps.

**Without the fix.** With the hints restored, the test's GET on the healthy shard gets `MOVED`.
