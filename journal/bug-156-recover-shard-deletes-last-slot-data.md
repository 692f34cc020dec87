# Bug 156: recover shard deletes last slot data

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** Recovering both shards of a lost migration deleted the last instance of its slots.

**Cause.** The recovered source dropped the slots on the evidence of the target's route, and the target, recovered from a copy without the
import, adopted them empty. Unlike the abandoned copies, the survivor's own directory was not kept.

**Fix.** `recover-shard` asks which slots the survivor holds at the end of its log, including the batches that it has not applied. If some
are routed to another shard that has no serving primary, or if any other shard has been recovered, the node salvages the survivor into a new
copy, as it does with a damaged one. The original predates the recovery, so it stays until the operator deletes it. The dry run names the
slots. If the survivor does not tell its slots, it is assumed to hold all.

**Rejected.** Returning the slots to the source would serve the keys without a salvage. It works only if the source is recovered before the
target has adopted them and taken writes, and a lower claim in etcd may belong to a source that has already dropped the data.

**Limits.** The keys are salvageable, not served. A survivor of version 0.2 cannot salvage, and still drops them.

**Test.** `LostHandoffScenario.SourceKeepsTheLastInstanceOfSlotsThatBothShardsHaveLost`, which failed before the change.

**Cost.** In that case the recovery rewrites the survivor, and needs that much free space. The salvage merges every closed copy of the shard
on that node.
