# Bug 277: a primary that accepted no connections re-elected itself instead of handing over

Found by an independent tester (model), core. Fixed. 0.3.0 has it too.

**How it showed.** A firewall silently dropped connections to a primary's node, whose own connections worked. After `repair-delay`, `replace-node` or `failover`, the node was still the primary
70 s later, at epoch 75 to 87. Each epoch restarted the migrations to the shard.

**Cause.** The successor reserved an epoch and then waited 2 s for the primary's seal before it sealed anybody else. The primary supersedes a reservation after 1 s, and asked again in its new epoch.
With refused connections the same loop ran if the election needed the primary: with two voters, or with both replicas on one of two hosts.

**Fix.** Before it reserves, the successor polls the primary on a new connection. Without an answer in 1 s it polls the other members. If they suffice, it seals all voters at once, as in a failover.
Otherwise it refuses, and the primary logs the reason and keeps its epoch. The seal rule and the messages are unchanged. A successor of 0.3.0 behaves as before.

**Rejected, by reasoning.** A shorter wait for the primary's seal leaves less of the second for the activation, and ends the log streams even when the election cannot finish. A longer
reservation timeout prolongs each such outage. A completed TCP handshake does not prove that the process accepts the connection.

**Tests.** `InboundScenario.PrimaryHandsOverInOneEpoch` and `InboundScenario.SuccessorThatNeedsThePrimaryStartsNoElection`.

**Cost.** One more connection and request before each handover, while the primary still serves. Writes in flight on an unreachable primary are not drained first.
