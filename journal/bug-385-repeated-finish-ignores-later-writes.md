# Bug 385: a repeated `import finish` succeeded without the source's later writes

Found by reading the code, before any release had it. Fixed.

**How it showed.** `import finish` is interrupted after it has opened a slot. The operator resumes the
writers on the source, as the runbook says, and tries again later. That run opened the other slots and
exited with 0, although the importers had stopped at the first one. A write that the first run saw
while it opened the slots was only a warning, also with the status 0.

**Cause.** Opening a slot erases its position, so a repetition had nothing to compare the source with.

**Fix.** The finished session keeps a digest of the primaries' run ids and write counts. A repetition
opens the remaining slots, because neither `abort` nor `flush` can clear a partly open cluster. It then
fails unless the source still has that digest. A write during the first run fails it too.

A new field of `SourceSession` was the alternative. The server never reads the digest, so it is part of
the importer's text.

**Test.** `test_repeated_finish_fails_once_the_source_has_been_written`.
