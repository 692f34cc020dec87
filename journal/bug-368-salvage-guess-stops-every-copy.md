# Bug 368: a salvage's guess could stop every copy, and its lost stream read as absent

Found by asking what can give a hash a deadline for a field that it lacks. Fixed. No release has it.

**Cause.** A guess takes the newest readable version of each entry, in each key space separately. If
a log gap hides `HSET f` and a later `HEXPIRE f` is readable, only the deadline survives. Its expiry
logs the removal of an absent field, which makes the count wrong or stops the copies. A stream's
pending entries and their index by consumer can disagree in the same way.

The salvage's main result and a repair cannot cause it. They keep only proven entries and mark the
rest as lost, so a field with a deadline is always counted.

| Option | Verdict |
| --- | --- |
| Look each due field up before its removal | A random read per field, for every hash. Only reasoned. |
| Drop the deadlines that are not proven | After a log gap no field would expire |
| **The salvage remembers a hash of each guessed field, and drops the deadlines of others** | Chosen. It takes about 16 bytes per field of one hash. |
| **A stream is guessed only if all but its entries are proven** | Chosen. Five key spaces would have to be reconciled otherwise. |

A guessed key's deadline bounds may not match its fields either. The removal of due fields now reads
both again. Otherwise it would repeat for ever, or a write would go into a hash that it had deleted.

**The second fault** showed in the test. A stream that the salvage cannot keep becomes a marker
without a collection, which `Stream::Open` took for an absent key: XACK answered 0. It now fails with
`ERR data loss`.

**Test.** `SalvageScenario.GuessesHaveNoKeySpacesThatDisagree`.
