# Bug 435: a full store and one replacement left a gap

Found by an independent tester (model), archive. Fixed.

**How it showed.** For a minute the store served reads but failed writes, and one node was replaced. The whole minute was unrestorable, although two voters had the log.

**Cause.** The new copy rightly reported that it lacked the log. From then on each copy that stalled counted as lacking it too, and the store stalled them all. When all
were counted, the new copy was allowed to start a gap.

**Fix.** A copy that reports the archive's end as being in its log is never counted, and withdraws a permission that was already given. A silent copy still counts, or a dead
voter would stop the archive until its replacement.

**Cost.** If the only copy with the log can read the store but never write it, the archive waits until that copy's lease ends, and `archive_lagging` names the error.

**Test.** `UploaderSelectionTest.PermitsNoGapWhileAStalledCopyHasTheLog` and `WithdrawsTheGapOnceAReturningCopyHasTheLog`.
