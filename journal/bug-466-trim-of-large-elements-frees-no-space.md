# Bug 466: a trim of large elements frees no space

Found by an independent tester (model), storage engine. Open; no fix has been attempted.

**How it shows.** A list of 100 KB jobs fills the disks, and its slot also has a set of 50,000 small
ids. LTRIM removes 99% of the jobs, and no copy frees their space in 40 s.

**Suspected cause,** from reading. `EstimateCancelledBytes` assumes that a slot's members have equal
sizes. It estimates 2%, and a merge starts at 4%.

**Proposed fix.** Taking a tombstone's bytes from the block indexes, per key space.

**Tempting, but wrong** (reasoned). A lower percentage only moves the threshold.

**Test.** `tests/known_bugs/cases/trimmed_list_frees_no_space.py`, an expected failure that may
miss, because it depends on timing or load.
