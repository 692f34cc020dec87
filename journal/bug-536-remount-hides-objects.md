# Bug 536: a short remount of a directory store left a backup that could not be restored

Found by an independent tester (model), operator's tools. It was the known remainder of bug 357. Fixed.

**How it showed.** A `file://` store was unmounted for 0.4 s during an upload. `backup --url` printed "is complete", `archive start --wait` printed "It is restorable",
and both restores failed on a missing object.

**Cause.** A writer trusts its check of the root object for a second, and the store created its directories on the bare mount point.

**Fix.** Once a directory store has read the root object, each call also looks for it. A write does so before it starts, and again at its end, when the new object must
be on the same file system as the root. An absent mount is therefore a transient error, also for listings and reads, which used to report nothing and "missing".

**Rejected, by reasoning.** A shorter interval only narrows the window. One directory descriptor for the whole call would be exact for reads too, but keeps the mount busy.

**Cost.** Up to three `stat` calls per request.

**What remains.** A listing, or a read of an absent object, is still wrong if the mount returns between that call and the check that follows it.

**Test.** `DirectoryStoreTest.AbsentMountTakesNoObjectAndIsNoEmptyStore`.
