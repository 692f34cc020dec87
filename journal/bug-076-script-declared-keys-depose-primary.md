# Bug 76: a script with very many keys deposed its primary

Found by an independent tester (model), guards. Fixed.

**How it showed.** A script over 200,000 declared keys, or a million undeclared ones, stalled the event loop for over a second.

**Causes.** Each use of a key searched the declared keys linearly. Each undeclared key got a lock of its own, which was never charged, and all were freed in one step.

**Fix.** Above 32 keys the search uses a hash set. A transaction that locks its slot lists no keys at all, and checks each use like an undeclared key's. One that adds its
8,193rd key starts again with the slot's lock, so it never has more locks than a request that declares its keys.

**Rejected.** Upgrading to the slot's lock in place: two scripts would wait for each other.

**Tests.** `UndeclaredKeyTest`: `UsingEveryDeclaredKeyTakesLinearTime` and `ScriptWithManyUndeclaredKeysLocksTheirSlot`.

**Cost.** Such a script repeats the work on its first 8,192 keys, and then blocks its slot.
