# Bug 185: cached data files make a primary refuse every client

Found by an independent tester (model), leases and connections. The fix of [bug 70](bug-070-connections-close-copy.md) caused it.

**How it showed.** With a limit of 1,024 descriptors, over 512 data files and a log lease of about 300 segments, a primary without clients answered
each new one with `max number of clients reached`.

**Cause.** `CanAdmitClient` counts open data files, but a `DescriptorCache` closed them only when it opened another, and only down to the shared limit.

**Fix.** Each cache closes files until a sixteenth of the limit (at most 512) is free for new clients, when it opens a file and every 200 ms.
If a burst of clients takes that margin, admission waits up to 1 s for more files to close. After a timeout it refuses at once, until a client fits again.

**Rejected, by reasoning.** Not counting closable files without closing them: clients would then take the reserve, which is bug 70.

**Test.** `test_cached_data_files_are_closed_for_new_clients`, which failed before. The tester's script serves 100 of 100 clients.

**Cost.** A timer per copy, and up to 200 ms per margin of clients on a node that is short of descriptors. Log segments still stay open, so a log of about
700 segments at a limit of 1,024 leaves no descriptor for clients.
