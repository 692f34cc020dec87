# Cursors for HSCAN, SSCAN and ZSCAN

## Problem

A scan must return every member that exists throughout the iteration. Clients parse the cursor as a number, so it cannot
hold the last member's name, which is what an ordered index would resume from. The range index first ordered fields
bytewise. Failovers and migrations are routine here, and a client that reads from replicas may send each page to
another copy.

## Options

All are reasoned; only the last was built.

| Cursor | Result |
| --- | --- |
| Rank of the next member | Wrong. Each removal below the cursor skips a member, so a loop that scans and deletes misses half of them. |
| First 8 bytes of the next name | Correct, but a page must hold all names with that prefix: for `player:0000123`, most of the set. |
| Rank plus a 31-bit fingerprint of the next name, searched for near that rank | A false match skips members. Deleting 10 million members during a scan makes 10 million comparisons: a chance of about 0.5%. If the next member is removed, the scan restarts. |
| An id in a server-side table of names | Needs eviction, and is lost on failover. Restarting on an unknown id never terminates when pages alternate between copies. |
| Prefix each name with its hash in the command layer | Exact for hashes and sets. Impossible for sorted sets, whose score ordering breaks ties by the real name. |
| **Order fields by (32-bit hash, name) inside the range index; the cursor is the next hash** | Exact and stateless. |

## Decision

No command needs fields in bytewise order: lexicographic ranges use the score ordering. So the range index changed its
order. The cost is 4 bytes per field entry and the loss of shared name prefixes in that ordering.

A page never ends between two members with the same hash. With 32 bits, a billion members give 0.23 members per hash
value, and the cursor is exact in JavaScript's 53-bit numbers. The hash is not keyed, so a client that constructs
collisions can make one page large, up to the reply limit.

An inline collection is returned whole with cursor 0. A collection never moves back inline, so the only way for a nonzero
cursor to meet an inline collection is that the key was replaced, and then everything is returned.

Tests: `ScanReturnsStableMembersOnceAcrossEditsAndRestarts`, `ScanKeepsMembersWithEqualHashesOnOnePage`.
