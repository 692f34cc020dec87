# Bug 504: streams stop while the time is unconfirmed

Found by an independent tester (model), clocks. Open; no fix has been attempted.

**How it shows.** Most clocks step by over a second, and no key has a TTL. For up to a minute, `XADD
key *` and XREADGROUP wait 8 s and get TRYAGAIN. INCR, scripts and XADD with an explicit ID are
served.

**Suspected cause,** from reading. Those commands call `Transaction::now()`, after which a commit
needs a confirmed time.

**Proposed fix.** Taking IDs and delivery times from the last logged time.

**Tempting, but wrong** (reasoned). With the raw clock, one jump would move a stream's IDs into the
future permanently.

**Test.** `tests/known_bugs/cases/streams_stop_while_time_is_unconfirmed.py`, an expected failure
that may miss, because it depends on timing or load.
