# Bug 81: HKEYS of a hash with large values read a hundred times its size

Found by an independent tester (model), indexes. Fixed.

**How it showed.** HKEYS of 300 fields of 300 KiB read over 10 GiB under the key's lock.

**Cause.** Each step of 256 KiB starts a new scan by rank. The scanner seeks only past 512 entries, whatever their size, so every step read all earlier values again.

**Fix.** Each step passes its last key to the next. For HRANDFIELD and other accesses by rank, the scanner also seeks once it has skipped 128 KiB.

**Wrong guess.** The test counted 13 times the hash with the seek alone, and 11 with both, which was blamed on the seeks. Most of it came from merges after the restart, which the test now awaits.

**Test.** `LargeCollectionTest.ScanOfLargeValuesReadsThemAFewTimes`.

**Cost.** None for small members. HKEYS of the 87 MiB hash now reads 87 MiB.
