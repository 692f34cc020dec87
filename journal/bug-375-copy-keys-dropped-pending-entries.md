# Bug 375: `copy-keys` dropped the pending entries of deleted entries

Found by reading. Fixed. No release has it.

A stream of over 20,000 entries or 64 MiB is copied in parts, and XCLAIM FORCE rebuilds its pending
lists. XCLAIM skips an ID without an entry, so the copy lacked every pending entry whose entry had
been trimmed or deleted. The manual said so, but the tool exited with 0 and printed nothing. Those
IDs are how XAUTOCLAIM and a consumer's history report a job that was trimmed before it was done.

A warning would still lose them. The tool now merges the pending IDs of all groups into the entries,
adds a placeholder for each missing one, and removes the placeholders after the claims. XTRIM removes
those before the first entry, because XDEL would raise `max-deleted-entry-id`, which XSETID cannot
reset to 0-0. The pending lists are read twice.

**Test.** `test_stream_moves_in_and_out_with_its_groups[20500]`.
