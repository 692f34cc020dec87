# Bug 357: log written to an unmounted or emptied URL counted as archived

Suspected by a model that reviewed the archive, and shown on real processes. Fixed.

**How it showed.** A `file://` URL led to an empty directory for 35 s, as after an unmount. The nodes
wrote 55 log objects and directories there, and released their log. Afterwards `archive status`
showed one interval without a gap, and no condition was ever raised. Every restore failed with a
missing object, and would have until the next snapshot, six hours later. A bucket that was emptied
and given to another cluster would have received the first cluster's objects too.

**Cause.** An uploader checked the root object once, when it started. After that it only created the
next number, which succeeds anywhere.

**Fix.** Each write reads the root object first, unless that was done in the last second. The failure
counts as an outage: the log stays leased and `archive_lagging` names the cause. It costs one GET per
log object. A check after the write would not keep objects out of a foreign archive. Refusing to
create directories would have covered only `file://`.

**What remains.** A location that is away for less than the time between two checks can still take an
object unnoticed. `restore --verify-only` finds that. For directories it became [bug 536](bug-536-remount-hides-objects.md).

**Test.** `ArchiveScenario.WritesNothingToALocationThatNoLongerHoldsTheArchive`, which failed before.
