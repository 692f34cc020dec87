# Bug 534: a script's undeclared key passed the check for abandoned watches

**Found by** an independent tester (model), clients.

**How it showed.** A client watched a key, and the primary crashed. Its block on the new primary set that
key through a script's ARGV, and overwrote an acknowledged increment. With the key declared, it got
`EXECABORT`.

**Cause.** [The check](bug-291-block-is-repeated-without-its-watch.md) ran once, before the block, on the
declared keys.

**Fix.** Each undeclared key is checked when the script first uses it, and a match rolls the block back.
Each watch is checked only once per attempt, or the block's own writes would count as its modification.

Checking the written keys after the block was rejected (reasoned): its own writes would hide an expiry,
and look like a change. Aborting every script in a slot with a modified abandoned watch would hit all
jobs of a queue.

**Cost.** One test of a pointer for each key that a script uses. As with declared keys, a read counts too.

**Test.** `WatchScenario.UndeclaredKeyOfAScriptAbortsItsBlock`.
