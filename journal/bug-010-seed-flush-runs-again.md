# Bug 10: FLUSHALL on a seed port ran again after its OK

Found by two independent testers (models), commands and history. Fixed.

**How it showed.** The seed's request to a primary was delayed for over 5 s. The seed repeated it and replied OK. TCP then delivered the
first request, which deleted 1,000 keys written after that reply.

**Cause.** The seed took a timeout for "not executed". `FLUSHALL WITHSLOTS` had no identity, so nothing could stop or recognize it.

**Fix.** The flush uses the peer port, and shares `ChangeCommitter` with restores.

1. The primary draws an id and answers `PreparedChange`. An abandoned request ends here, without any effect.
2. On `CommitChange` it appends the deletion. The same record adds the id to the shard's migration state.
3. A seed that misses the reply asks the shard's current primary. That makes the id unappendable, confirms its epoch, and looks the id up.
   The id is checked directly before the append, so a commit that is delayed, or waits for transactions, is fenced too.

The seed repeats only what is known to be uncommitted. After 20 s its error names the slots with an unknown outcome separately.

**Rejected.**

- Checking a token on arrival: both attempts pass, wait for running transactions, and flush.
- A token of epoch and flush count, compared at the append: nothing runs after the OK, but a lost reply or a failover still flushes twice before it.
- Replying with an error after every lost reply: safe, but a failover during the commit would fail the command.
- Searching the log for the record: it needs no new state, but a checkpoint may have released that log.

**Test.** `SeedFlushScenario` begins each fault at every 100 us of the exchange: a blocked request, a blocked reply, a request that its retry
overtakes, and a failover. Before the fix 15 of those 120 runs deleted the counter twice. The testers' scripts block the client port, which the
flush no longer uses, so one of them was also run with the peer port blocked.

**Cost.** Format level 4: until every node has it, a seed port refuses FLUSHALL and names the nodes. A primary refuses the request of a 0.3.0 seed.
A shard's flush takes one more round trip to the seed and two confirmations of its epoch, one of them while its slots are held. The migration
state keeps up to 128 ids; a requester that asks later than that gets "unknown".
