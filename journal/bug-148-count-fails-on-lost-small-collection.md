# Bug 148: count fails on lost small collection

Found by an independent tester (model), clients and commands. Open: no fix is possible for data in the present format.

**How it shows.** HLEN, SCARD and ZCARD fail on a small collection whose data is lost.

**Cause, from the tester's report.** The count is stored only in the inline value.

**Test.** `tests/known_bugs/cases/count_fails_on_lost_small_collection.py`, an expected failure.

**Why the present format allows no fix.** `SADD k a b` and `SADD k abc` write records of equal size, with 2 members and with 1. Their index entries
(digest, type, size, expiry) are equal, and the log is released after a checkpoint. Once a bad sector has taken the record on every copy, the two histories
differ only in the checksum of its chunk. That confirms a guess of the whole sector, but says nothing about one byte of it, and the rewrite that stores the
marker discards it. Any number would be a wrong answer in one of the histories, so the error is the only right reply.

**Considered, not built.**

- Reading the count byte of the damaged record. It is unverified, so it would turn an error into a wrong answer. Agreement between copies helps only
  while that byte survives on two.
- A count in each index entry, at format level 4. It would cover only records that are written afterwards, and not a sector that takes a record together with its index.
  It changes every writer of segments, and the read path of the three commands.

**Second reading,** by another developer (model). The argument holds for stored data: the two histories leave the same bytes outside the lost sector, apart
from checksums. It does not show that no fix exists. Both limits that it names for a count in the index have ended with [salted files](salted-files.md): these
have a second instance of each index, and the scrubber rewrites older files, so their intact records would get counts too. The flags of an entry have a free bit.

That fix was not built. It takes a byte per small collection in every index, which each restart decodes; a loss marker, a restore's rehash and a rebuilt index
would have to keep it; and the three commands would need a read of the index after a failed read of the record. The present reply is an error, never a wrong count.
