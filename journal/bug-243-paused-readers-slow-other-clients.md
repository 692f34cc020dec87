# Bug 243: two clients that did not read starved those that did

**Found by.** An independent tester (model), limits. A regression of the second fix of [bug 173](bug-173-unread-small-replies-exceed-memory.md).

**Symptom.** Two connections left 48 MB unread each. GLIDE then completed none of 4,000 requests per second, and a pipeline of 3,000 requests that
was sent before any reply was read never ended.

**Cause.** With half of the client memory in use, every connection waited for a commit or a read round after each 4 KiB of replies. It also waited until the
kernel had sent them, which left the socket's buffer unused.

**Fix.** The limit is 64 KiB again, as in 0.3.0, and counts the probable next reply. A client that has read 16 MiB is exempt from the waits until three quarters
of the client memory are in use. Nothing waits for the kernel to send.

**Test.** `ClosingConnectionTest.PausedReadersDoNotSlowAClientThatReads`. In the tester's scripts, GLIDE completes 4,000 requests per second, and the pipeline takes 0.5 s.
The use of the kernel's buffer has no test of its own.

**Cost.** None measured: the 2,000 clients of bug 173 peaked at 168 and 186 MiB.
