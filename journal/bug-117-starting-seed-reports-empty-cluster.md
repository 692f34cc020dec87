# Bug 117: starting seed reports empty cluster

Found by an independent tester (model), commands.

**How it shows.** A starting node answers CLUSTER SLOTS with an empty list.

**Cause.** A view that has not been read looks like that of an uninitialized cluster, which needs no confirmation.

**Fix.** Until the first listing, a topology request waits for 200 ms, and then gets `CLUSTERDOWN`. `CLUSTER INFO` reports `fail`.

**Test.** `TopologyReplyScenario.NodeThatHasNotReadEtcdDescribesNoTopology`, which fails without the change.

**Cost.** None. Within `EXEC`, which must not wait, the reply is still unconfirmed.
