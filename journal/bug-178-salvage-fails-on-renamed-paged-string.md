# Bug 178: `salvage` of two copies failed after the RENAME of a paged string

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** With one value segment missing, `salvage` exited with "a member record's old state is not the member's current state" and
wrote no backup.

**Cause.** An incomplete paged string was reported as lost after its pages had been written, but before its collection was registered. The
older copy's name for it then wrote the same pages again.

**Fix.** The collection is registered as soon as any member is written.

**Limits.** A missing last value segment cannot be told from a missing first range run, so a paged string can be reported as lost although
all its pages are there.

**Test.** `test_salvage_of_two_copies_survives_both_names_of_a_paged_string`.

**Cost.** None.
