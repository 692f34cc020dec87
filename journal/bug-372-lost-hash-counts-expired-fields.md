# Bug 372: HLEN of a lost hash counted expired fields

Found by reading. Fixed. No release has it.

If no copy can read a small hash, HLEN answers from the count in its file's index. Expired fields
cannot be removed from such a hash, so that count included them. HLEN now fails with `ERR data loss`
from the earliest deadline on.

**Test.** `FieldExpiryScenario.CountOfALostHashDoesNotIncludeExpiredFields`.
