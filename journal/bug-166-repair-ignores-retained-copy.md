# Bug 166: a repair ignores a retained copy

Found by an independent tester (model), damage. Open.

**How it shows.** After the trigger of bug 40 the key answers `ERR data loss`, although a retained copy has it intact. Before that fix the shard hung instead.

**Cause.** The loss is confirmed without reading retained copies. No fix has been tried, and the repository has no test yet.
