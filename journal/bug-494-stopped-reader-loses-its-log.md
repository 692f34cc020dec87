# Bug 494: a stopped reader of the feed loses its log

Found by an independent tester (model), cutover. Open; no fix has been attempted.

**How it shows.** A reader stops at a full output disk, or uses `--cursor` without `--follow`. If it
then falls behind `--log-retention`, retention deletes its log at once instead of after 50 minutes.
The next run fails with that cause. The test has the second case.

**Suspected cause,** from reading. `ChangeFeed::Run` ends its registration after any error, and
whenever it saves no cursor file.

**Proposed fix.** Renewing the registration in both cases.

**Tempting, but wrong** (reasoned). Renewing it after a gap or an invalid cursor too would keep log
that the reader cannot use.

**Test.** `tests/known_bugs/cases/changes_reader_loses_its_log.py`, an expected failure that may
miss, because it depends on timing or load.
