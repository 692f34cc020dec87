# Bug 473: a node with full caches refuses small bursts

Found by an independent tester (model), serving. Open; no fix has been attempted.

**How it shows.** The data exceeds a `memory` of 512 MiB, which is the normal state. 200 connections
each send 25 GETs of cached 4 KB values, and up to 3,225 of the 5,000 get TRYAGAIN. The replies are
19 MiB, against a documented limit of 42. One run of 0.4 refused none.

**Suspected cause,** from reading. The caches take all but 24 MiB and 1%. `GrantClientMemory` grants
an eighth of that headroom, and at least 8 MiB, so a larger node has no more for a burst.

**Proposed fix.** A loop that lacks a grant should evict its own cache at once.

**Tempting, but wrong** (reasoned). A larger grant alone would exceed `memory`.

**Test.** `tests/known_bugs/cases/full_cache_refuses_a_burst.py`, an expected failure that may miss,
because it depends on timing or load.
