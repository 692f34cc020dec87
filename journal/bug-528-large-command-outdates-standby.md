# Bug 528: a large XREADGROUP or HEXPIRE outdated a standby's slot

Found by an independent tester (model), operator's tools. Fixed for those two commands; open for others
near the limit.

**How it showed.** The source accepted one XREADGROUP of 40,000 entries, or one HEXPIRE of 60,000 fields.
The standby logged that the transaction changes more than 131,072 members, and loaded the slot again.
The slot served its old data meanwhile. No wrong value was seen.

**Cause.** The standby repeated each pending entry as an XCLAIM, which also rewrites the consumer and the
group, and each field deadline as HSET and HPEXPIREAT. Those change more members than the source's
command, under the same limit.

**Fix.** Adjacent pending entries with the same consumer, time and count share one XCLAIM. Fields with a
deadline use HSETEX. That alone still failed, with three records a field against two, so in a following
slot HSETEX does not write a value that is unchanged.

**Rejected.** A higher limit for a source's transactions also multiplies their staging memory and their
longest step in the event loop, which that limit exists to bound. Dividing the transaction breaks the
promise of whole transactions.

**Still open.** One XAUTOCLAIM of 32,768 entries whose delivery counts alternate needs an XCLAIM for each,
and outdates the slot; 30,000 do not. By reading, so does a transaction at the limit that shares its
batch with another of that slot. `pinkv export` still sends the earlier commands.

**Tests.** `StandbyScenario.RepeatsALargeDeliveryOrFieldExpiryWithoutALoad`, and the expected failure
`tests/known_bugs/cases/large_command_outdates_standby.py` for the remainder.
