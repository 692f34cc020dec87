# Bug 551: a starting node confirmed SUBSCRIBE before it had links

Found by an independent tester (model), clients. Release 0.5 has it too. Fixed.

**Effect.** A client that subscribed as soon as a restarted node's seed port accepted connections
lost what other nodes published in the next 30 to 40 ms, or in the next second if etcd did not
answer. This is the other direction of bug 417.

**Cause.** A subscription was confirmed once no link had a pending request. Until a node has its
first view of the cluster, it has no links.

**Fix.** A node without a view confirms nothing in its first 3 s. A start without etcd gets its view
from the other nodes after about 1 s. In three restarts with etcd and three with etcd paused, none of
1,800 messages was lost. Before, each restart lost 3 to 4, or 95 to 97.

**Rejected, by reasoning.** Without a timeout, SUBSCRIBE would never answer on a node whose cluster is
not initialized, or that reaches neither etcd nor its peers. Such a node is like one that is cut off,
which also confirms after a timeout.

**Cost.** A subscription on a starting node waits for the view. If that takes over 3 s, it is
confirmed, and misses other nodes' messages until the view arrives.

**Tests.** `SubscribersTest.StartingNodeConfirmsSubscriptionOnlyOnceItHasLinks` fails without the fix,
in its start without etcd. `NodeWithoutViewConfirmsSubscriptionAfterTimeout` checks the bound.
