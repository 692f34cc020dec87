# Bug 561: while a store refuses DELETE, each retention pass slows the catalog

Found by an independent tester (model), who tried to break the fix of bug 433. Open, and not yet attempted.

**How it shows.** The store takes uploads, but answers DELETE with 403. After 44 passes, at 50 ms per request, `archive status` took 3.0 s instead of 0.8 s. Restores and promotions load the same catalog.

**Cause.** Each pass writes an announcement that it cannot delete, and `LoadAnnouncements` reads them one at a time.

**Untried.** Write none while an earlier one cannot be deleted. Reading them concurrently only divides the delay.

**Test.** `refused_deletes_slow_every_catalog_load.py` is the expected failure.
