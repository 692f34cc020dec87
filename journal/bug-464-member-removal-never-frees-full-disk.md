# Bug 464: removing members from a full disk stalls, and frees nothing

Found by an independent tester (model), syncs. Open; no fix has been attempted.

**How it shows.** One sorted set fills disks of 48 segments. After 17 to 32% of its members are
removed, every ZREM is refused and the disks stay full, once for the 420 s observed.

**Suspected cause,** from reading. Removals may use half of the reserve, after which
`ComputeRewriteLimit` allows about two segments. The smallest merge step needs more.
`LimitMergeInputs` also leaves out the oldest run, which has the removed members.

**Proposed fix.** Refusing removals while the smallest step still fits, or cutting steps inside
files.

**Tempting, but wrong** (reasoned). Admitting more removals only fills the disk.

**Test.** `tests/known_bugs/cases/member_removal_never_frees_full_disk.py`, an expected failure that
may miss, because it depends on timing or load.
