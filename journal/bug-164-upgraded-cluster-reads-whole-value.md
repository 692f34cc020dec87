# Bug 164: upgraded cluster reads whole value

Found by an independent tester (model), keys. Open; no fix has been tried.

**How it shows.** In a cluster that an earlier release created, EXISTS, TTL, TYPE and EXPIRE read the whole value of a long or non-ASCII key.

**Cause, from the tester's report.** The fix for bug 3 compares the stored name, and reads the whole record to get it. EXISTS of 50,000 cold keys went from 0.05 s to 7 s.

**Test.** `tests/known_bugs/cases/upgraded_cluster_reads_whole_value.py`, an expected failure.
