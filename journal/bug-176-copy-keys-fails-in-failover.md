# Bug 176: `copy-keys` failed on a large collection during a failover of the target

Found by an independent tester (model), keys and commands. Fixed. It came with the fix that builds a large collection under a temporary key.

**How it showed.** The tool named the key as not copied, and exited with 1.

**Cause.** Its transactions go to one server, outside redis-py's cluster client, so nothing followed a redirect.

**Fix.** A transaction is routed again and repeated for about 10 s after MOVED, TRYAGAIN, CLUSTERDOWN or a closed connection. Adding members twice is harmless. If the final RENAME
ran and its reply was lost, the repetition fails: see [bug 237](bug-237-copy-keys-fails-after-repeated-rename.md).

**Test.** `test_large_collection_is_copied_through_a_failover_of_the_target`.

**Cost.** None.
