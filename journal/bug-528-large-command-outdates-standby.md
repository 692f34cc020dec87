# Bug 528: a large XREADGROUP or HEXPIRE outdates a standby's slot

Found by an independent tester (model), operator's tools. Open; no fix was built.

**How it shows.** The source accepts one XREADGROUP of 40,000 entries, or one HEXPIRE of 60,000 fields.
The standby logs that the transaction changes more than 131,072 members, and loads the slot again. The
slot serves its old data meanwhile. No wrong value was seen.

**Cause.** The standby repeats each pending entry as an XCLAIM, and each field deadline as HSET and
HPEXPIREAT. Those change more members than the source's command, under the same limit.

**Options.** A higher limit for a source's transactions also multiplies their staging memory and their
longest step in the event loop, which that limit exists to bound. Dividing the transaction breaks the
promise of whole transactions. A translation that changes no more members than the original needs new
internal commands, and is probably the right one.

**Test.** `tests/known_bugs/cases/large_command_outdates_standby.py`, an expected failure.
