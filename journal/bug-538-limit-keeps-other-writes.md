# Bug 538: past several limits, a block or a script committed its other writes

**Found by** an independent tester (model), clients. Fixed.

**Symptom.** A block or a script decremented a balance and then exceeded a limit, such as the size of a string. It got the limit's error, and the decrement committed.
The manual says that the transaction writes nothing.

**Cause.** Those checks returned a user error, which is one command's reply. Only `kLimitExceeded` aborts the transaction. The errors of server commands in a block
never did.

**Fix.** These now fail with `kLimitExceeded`: the sizes of a key, string, bitmap, DUMP payload, stream entry, pattern, score, script, and group, consumer or client
name; the number of options; a negative sample count; the table of LCS. A server command that exceeds a limit aborts the transaction of its block, and so does a
script without keys. The texts are the same, except that a score's now names the limit.

**What remains.** Three checks are still ordinary errors:

- A bit offset of 2^32 or more, which is an invalid argument in Valkey too.
- A compressed string of over 64 MiB inside a RESTORE payload. The import shares that reader, and takes `kLimitExceeded` to mean that the whole value has been skipped.
- The length of a channel's name, for which the manual promises only an error.

**Test.** `CommandTest.EachLimitOfAnArgumentRollsBackTheTransaction` and `ExecEffectsTest.LimitOfAServerCommandRollsBackTheBlock`. Both fail if a limit's error is a
reply.

**Cost.** EXEC answers with that one error instead of an array, and `redis.pcall` no longer catches it, as the manual has always said.
