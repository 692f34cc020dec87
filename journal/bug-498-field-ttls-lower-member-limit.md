# Bug 498: field TTLs cut the member limit to a third

Found by an independent tester (model), data types. Open; no fix has been attempted.

**How it shows.** HSETEX, HEXPIRE and HDEL of 50,000 fields with TTLs fail with "more than 131072
members", and write nothing. 40,000 fields work.

**Suspected cause,** from reading. `Collection::WriteIndexedDeadline` adds two records per field,
and the limit counts records.

**Proposed fix.** Counting members, and bounding the records by their memory. The effective limit
today is 43,690.

**Tempting, but wrong** (reasoned). Tripling the limit would also triple the memory and the stall of
every other large transaction.

**Test.** `tests/known_bugs/cases/field_ttls_lower_member_limit.py`, an expected failure.
