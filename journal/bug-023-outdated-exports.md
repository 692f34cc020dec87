# Bug 23: nodes accepted records rebuilt from outdated exports

Found by an independent tester (model), retries. Fixed.

**How it showed.** With the exports of an earlier rehearsal, a stale copy was elected, and the two current copies were deleted as redundant.

**Cause.** A node accepted any higher `recovery_count`. Nothing said which records the recovery had started from, and the command cannot
know that newer ones exist.

**Fix.** The cluster record has a `recovery_source`: the newest exported revision, the nodes declared as missing, and a random id. A node
that has a copy and has saved something newer exits before it opens a copy or overwrites its saved records.

**Why three fields.** The revision alone fails twice. A node that was declared as missing may rightly have seen more, and must be able to
return. And when the same exports are used a second time in an etcd that was only emptied, the count is equal and the revisions are
higher, so only the id tells the two recoveries apart.

**Rejected.** Treating every recovery as a data loss would keep the current copies, but still serve the stale one.

**What remains.** Nodes that have not run since the outdated export see nothing wrong. If they hold two copies of a shard, it can serve.

**Test.** `test_nodes_refuse_records_that_were_rebuilt_from_outdated_exports`.

**Cost.** An optional field in etcd, which older nodes ignore.
