# Bug 80: APPEND and COPY starved beside requests of over 8,192 keys

Found by an independent tester (model), commands. Fixed.

**How it showed.** They failed with TRYAGAIN after 8 s while other clients repeated a large EXISTS in the slot.

**Cause.** Locking the internal anchor key asked for the slot's intent lock again. That is unavailable while a request waits for the slot, although the transaction already holds it.

**Fix.** An added key checks only its own queue.

**Test.** `UndeclaredKeyTest.WaitingSlotLockDoesNotRestartARunningScript`.

**Cost.** None.
