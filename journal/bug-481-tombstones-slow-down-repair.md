# Bug 481: range tombstones make the repair of one bit take minutes

Found by an independent tester (model), storage engine. Open; no fix has been attempted.

**How it shows.** 50,000 capped streams have each trimmed an entry, and one bit flips in the
primary's range file. That stream answers TRYAGAIN, in one run still after 227 s, although both
replicas are intact. Without trims the repair takes 1.5 s.

**Cause.** By a profile, `RunRewriter::Rewrite` copies all tombstones of the run for each of up to
16,384 sections, and discards most.

**Proposed fix.** Listing only the tombstones of the section's slot.

**Tempting, but wrong** (reasoned). Yielding more often would not shorten the outage.

**Test.** `tests/known_bugs/cases/tombstones_slow_down_repair.py`, an expected failure that may
miss, because it depends on timing or load.
