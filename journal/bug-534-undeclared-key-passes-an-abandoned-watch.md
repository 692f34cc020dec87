# Bug 534: a script's undeclared key passed the check for abandoned watches

**Found by** an independent tester (model), clients.

**How it showed.** A client watched a key, and the primary crashed. Its block on the new primary set that
key through a script's ARGV, and overwrote an acknowledged increment. With the key declared, it got
`EXECABORT`.

**Cause.** [The check](bug-291-block-is-repeated-without-its-watch.md) ran once, before the block, on the
declared keys.

**Fix.** Each undeclared key is checked when a script that may write uses it, and a match rolls the block back.
Each watch is checked only once per attempt, or the block's own writes would count as its modification.

Checking the written keys after the block was rejected (reasoned): its own writes would hide an expiry,
and look like a change. Aborting every script in a slot with a modified abandoned watch would hit all
jobs of a queue.

**A regression of the first version.** It checked the keys of every script, so a block that read a watched
key with `EVAL_RO` and wrote another key got `EXECABORT`, against the manual. The simulated client's check
of that error found it in eight scenarios and two seeds. It needs an abandoned, modified watch and such a
block on the same key, and the author's runs had passed. The first suspects were the narrower rules for
ending a watch and the new rollback at limits; printing the aborted block ruled them out. The check is now
active only during commands that may write, as it is for declared keys.

**Cost.** One test of a pointer for each key that a script uses. As with declared keys, a read counts too.

**Tests.** `WatchScenario.UndeclaredKeyOfAScriptAbortsItsBlock` and `ReadOnlyScriptDoesNotAbortItsBlock`.
