# Wrong replies that the differential test missed

## Problem

Ten inputs got replies unlike Valkey's although a differential test passed. Each hid in something that the test never sent or compared.

| Gap in the test | Hid | Now |
| --- | --- | --- |
| Each server restored only its own DUMP | A payload that Valkey refuses, and that other tools read as a list | Both servers restore pinkv's payload in turn, and the content is compared after each |
| Scripts were short, and used common values | The full stack after 7,995 arguments; big numbers, verbatim strings, zero bytes and line ends in errors; replies deeper than 128 | Argument counts around the stack limit; each RESP3 form and their precedence; every `bit` function on pairs of 25 edge values |
| CLIENT LIST was compared by type only | Missing filters, the last of repeated filters, `watch=` | 400 random filter lists on three prepared connections |
| WATCH was tried with INCR only | FLUSHALL of an absent key | Deletions and writes without an effect |

About 200 further one-line scripts, sent to both servers, found the rest. Most came from wrappers written in Lua, which put their own line into errors and changed
argument checks, and from guards that refused harmless integers. The wrappers are C functions now, which call the original in their own frame. The generated filters found
that Valkey reports `watch=0` once a watched key has changed.

## An error must not hide a write

A Lua error keeps earlier writes, as in Valkey. That is wrong where Valkey would have had no error. So every limit of pinkv's own (JSON size, pattern depth, reply depth) now
rolls the script back, and `redis.call` clears its arguments before it pushes the reply. At about 8,000 levels Valkey embeds an error in the reply; we fail the script, because few clients could parse that.

## DUMP

Version 9 with plain encodings is what the most readers accept, and needs no listpack or LZF writer. The first byte of an old payload is 1, the RDB type of a list, which
pinkv never restores; and the two checksums differ. So the formats cannot be confused in either direction.

Keeping the old format until every node is upgraded would let a 0.2.0 node restore any payload, but would go on feeding migration tools a payload that they misread silently.
An old node refuses the new format with an error, so DUMP always writes RDB.

Finding a repeated member before the first write would take a set of all names. RESTORE finds it while it writes, and rolls the transaction back.
