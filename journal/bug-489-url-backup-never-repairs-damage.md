# Bug 489: `backup --url` fails on repairable damage, and starts no repair

Found by an independent tester (model), archive. Open; no fix has been attempted.

**How it shows.** Each copy has one flipped bit, in different values. The backup retries for 60 s
and fails, while `status` stays healthy. `--output-dir` and the archive's snapshots repair such
damage, and succeed.

**Suspected cause,** from reading. `SnapshotUpload::CheckLosses` returns the read errors of
`FindLostKeys` without `HandleReadError`.

**Proposed fix.** Reporting the file to the repair, as `UploadFile` does, and retrying.

**Tempting, but wrong** (reasoned). Ignoring the error would let a backup omit lost keys without
saying so.

**Test.** `tests/known_bugs/cases/url_backup_never_repairs_damage.py`, an expected failure that may
miss, because it depends on timing or load.
