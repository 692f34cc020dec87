# Bug 515: on a disk that accepts only deletions, a hash with an expired field cannot be read

Found by reading, as the remainder of [bug 367](bug-367-full-node-cannot-read-a-hash.md). Open; no
fix has been attempted.

**How it shows.** Less than half of the reserve is free, so the disk accepts only deletions of whole
keys. A field of a large hash expires. From then on, commands on that hash fail with the disk's
error, HGET included.

**Suspected cause,** from reading. A command first logs the removal of the due fields. That is an
update, which the disk refuses.

**Proposed fix.** Admitting that removal like a deletion, or reading past the due fields without it.

**Tempting, but wrong** (reasoned). Ignoring the refusal and reading the hash as it is would return
the expired field.

**Test.** `tests/known_bugs/cases/expired_field_on_full_disk.py`, an expected failure that may miss,
because it depends on timing or load.
