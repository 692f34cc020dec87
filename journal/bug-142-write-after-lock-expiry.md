# Bug 142: a write took effect after its lock key was reported as expired

Found by an independent tester (model), clients and commands. Fixed.

**How it showed.** A long MULTI block spanned the deadline of a lock key. Another client got null for the lock from the primary, and then
the old guarded value from a replica. Then EXEC succeeded.

**Causes.** The check of watched keys before the commit used the transaction's start time, although they are neither locked nor held.
And if the block read the lock instead, the other client's GET waited for the key lock, but not for the block's commit: the logged time had
already passed the deadline.

**Fix.** The check uses the shard's current time. A primary that finds a key expired under an applied hold replies only once its pending
writes are applied. A hold's release follows its transaction's batch, so without an applied hold there is nothing more to wait for.

**Rejected.** Holding watched keys would need locks in other slots. Making every read of an expired key wait would cost a commit under any write load.

**Test.** Both cases of `LockExpiryTest`.

**Cost.** EXEC returns null if a watched key expires while its block runs. During a hold, a read of an expired key of that slot may wait for one commit.
