# Bug 234: the keys of a full node did not fit an empty node with the same memory

Found by a developer (model), through a test that hung now and then. The fix of [bug 103](bug-103-import-exceeds-memory.md) caused it. Fixed.

**How it showed.** `test_full_index_memory_refuses_only_growth` waited for ever in `migrate --wait`. The empty target refused every attempt: the indexes
"need at least 31391964 bytes, but the node's `memory` leaves 30067888". A restore uses the same check.

**Causes.** Either one suffices.

- The source learned of its limit only from a sample every 100 ms, and accepted keys until then. In three runs it stopped at 31.1 to 32.2 MB, against a limit of 30.2 MB.
- The target counted 36 bytes per key, the most that a table's arrays take. The source had been charged what they did take, which can be as little as 32.

**Fix.** Each sample gives a copy a limit: its indexes plus the node's headroom. Every write that adds data compares the key index with that limit.
An import counts a key as 32 bytes, so never as more than its source did.

**Rejected, by reasoning.** Dividing the headroom among the copies would refuse a burst on one shard that fits. A shorter sample interval only makes the overshoot smaller.

**Wrong guess.** We expected the overshoot to be the only cause. With it fixed, the scenario's 217,000 keys were still refused.

**Test.** `ImportMemoryScenario.KeysOfAFullNodeFitAnEmptyNodeWithTheSameMemory` failed without either change. The cluster test passed 20 times in a row on an overloaded machine.

**Cost.** One comparison per write, which was not measured. An accepted import can take the indexes above their limit, and the node then refuses growth:
by up to an eighth, plus partly used huge pages. On a node of 64 MiB an imported key took 37 bytes.

**Limits.** Several copies of one node that grow at once can each use the headroom until the next sample, and a copy that has just opened has no limit until then.
Range indexes still count with their upper bound.
A target that the import has filled refuses the slots' later writes, so such a migration ends only in an attempt without any.
