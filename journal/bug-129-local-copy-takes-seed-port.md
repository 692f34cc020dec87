# Bug 129: local copy takes seed port

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** In a local cluster, a copy took a stopped node's seed port, so that node could not start.

**Cause.** A node with more copies than its block has ports continued in the next block, and skipped only the ports that were in use at that
moment.

**Fix.** It also skips the seed and monitoring ports of every registered node on its host.

**Limits.** The last node's copies can still take the block of a node that is added later. `local add-node` then fails and names the port.

**Test.** `test_copies_leave_the_ports_of_a_stopped_node_free`.

**Cost.** None.
