# Bug 148: count fails on lost small collection

Found by an independent tester (model), clients and commands. Fixed for salted files. No fix is possible for a record that is lost in an unsalted one.

**How it shows.** HLEN, SCARD and ZCARD fail on a small collection whose data is lost.

**Cause, from the tester's report.** The count is stored only in the inline value.

**Fix.** It broke the promise that member counts work on lost data. The index entry of a small collection in a [salted file](salted-files.md) now has its count. The
segment writer takes it from the record, so flushes, compactions, restores and the scrubber's conversion all add it. A loss marker keeps it, also through a rebuilt index and a restore's
rehash. After a read has failed with a data loss, the three commands read the count from either instance of the index; its salted block checksums prove it, whatever its chunk has.

**Test.** `DataLossScenario.LostSmallCollectionsKeepTheirCounts`. `tests/known_bugs/cases/damage_in_files_of_older_release.py collection` is an expected failure for a file of 0.3.0.

**Cost.** Two bytes on disk per small collection, one in each instance of the index, and no memory per key. The writer decodes the header of each such record, and each count of a lost key
reads its section's index. Neither was timed. The count is still lost if both instances of the index are damaged, or if the marker is rewritten without a salt while space is scarce.

**Why an unsalted file allows no fix.** `SADD k a b` and `SADD k abc` write records of equal size, with 2 members and with 1. Their index entries
(digest, type, size, expiry) are equal, and the log is released after a checkpoint. Once a bad sector has taken the record on every copy, the two histories
differ only in the checksum of its chunk. That confirms a guess of the whole sector, but says nothing about one byte of it, and the rewrite that stores the
marker discards it. Any number would be a wrong answer in one of the histories, so the error is the only right reply.

**Considered at first.**

- Reading the count byte of the damaged record. It is unverified, so it would turn an error into a wrong answer. Agreement between copies helps only
  while that byte survives on two.
- A count in each index entry, at format level 4. It would cover only records that are written afterwards, and not a sector that takes a record together with its index.
  It changes every writer of segments, and the read path of the three commands.

**Second reading,** by another developer (model). The argument holds for stored data: the two histories leave the same bytes outside the lost sector, apart
from checksums. It does not show that no fix exists. Both limits that it names for a count in the index have ended with [salted files](salted-files.md): these
have a second instance of each index, and the scrubber rewrites older files, so their intact records would get counts too. The flags of an entry have a free bit.
