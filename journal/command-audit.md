# Every command's longest step

## Problem

`KEYS` with a 30 KB pattern blocked the loop for over 1.5 s and deposed the primary. Sixteen `KEYS *` exceeded `memory`, and went on after their
clients had left. The data commands had a pacing helper, but it counted iterations only, and the server commands, the preparation of a request
and Lua's C libraries had none. We read every handler for three faults: a step without a bound, memory that is not charged, and work for a client that is gone.

## Audit

| Commands | Found | Change |
| --- | --- | --- |
| KEYS, SCAN, RANDOMKEY, CLUSTER GETKEYSINSLOT | Glob matching in one step; names collected uncharged, then written in one step; pages of up to 64 MiB | A resumable matcher. Names go straight into the charged reply, 32 keys at a time; the header is moved in front in steps. |
| HSCAN, SSCAN, ZSCAN | Matching inside the index scan; page uncharged | Matching follows the scan, in steps; charged |
| Any request with very many arguments or keys | Second parse, slots and digests in one step; 16 to 80 bytes per argument uncharged | Above 1,024 arguments or 256 KiB: in steps, and charged |
| The same, in the store | One lock per key; one lookup per key on replicas and at each rise of the shard's time | Above 8,192 keys the slot is locked, compared and held |
| Repeated options (`SET k v GET GET ...`), INFO, HELLO, SCRIPT EXISTS, COMMAND DOCS | Up to a million per request | At most 16,384 |
| AUTH, KEYSLOT, errors that quote an argument; integers, scores, cursors | 64 MiB hashed, parsed or copied in one step | 1 MiB per server command; sizes of numbers are checked first |
| GET, MGET, GETRANGE, GETDEL, GETEX, GETSET, HGET, ECHO, PING | One copy of up to 64 MiB, charged afterwards | Charged first, copied in 256 KiB steps |
| MSET, HSET, HMGET, COPY | 64 values of any size per step | Bytes count as iterations |
| SET and other large writes | Three copies in one step, and the write set doubled | The overlay takes the write set's buffer, which stops doubling at 4 MiB |
| DUMP, RESTORE | Payload built uncharged, then copied | Built in the reply; checksum in steps |
| Set algebra | Sorting a million operands, parsing their weights, freeing the result; batches uncharged | Heap sort, parsing and freeing in steps; charged |
| LCS | 64 MiB table and both strings uncharged | 16-bit cells; charged; sizes are checked before the copy |
| WATCH, UNWATCH, EXEC | Adding, checking and removing all keys in one step; uncharged | Writes mark the watcher, so EXEC takes constant time. B-trees; removal in steps; charged. |
| MULTI | Arguments copied and lists doubled in one step; 128 commands per step | In steps; lists reserved once; the clock is read every 8 commands |
| CLIENT LIST, COMMAND INFO, LIST and GETKEYS, CONFIG GET, CLUSTER SLOTS | Reply or matching in one step, charged afterwards | In steps |
| PINKV MIGRATE | Slot list united in quadratic time | In pairs; at most 16,384 ranges |
| Lua: `string`, `table`, `cjson`, `loadstring`, `sha1hex`, compilation, `lua_close`, long command replies | Each one step; 256 MiB of traversal between hooks; cjson's buffers and the parsed reply uncharged | See below |
| Every request without writes, including WAIT | Ran on after a disconnect | Cancelled |
| The other hash, set, sorted-set, expiry, connection, CLUSTER and SLOWLOG commands, CLIENT KILL, FLUSHALL | Already paced, or bounded by the number of shards or connections | None |

## Measurements

`nice -n -15 bench/command-stalls`: the longest PING of another connection, in ms, as the range of three runs. The 32-core VM had a load average of 80 to 90, and an
idle node showed up to 8 ms, so lower figures are noise. A PING waits for more than one step. "Failover" means that the epoch rose.

| Case | 0.2.0 | Now |
| --- | --- | --- |
| `KEYS *`, 1M keys | 28 to 44 | 13 to 25 |
| `KEYS`, 30 KB pattern | 1519 to 1729, failover | 6 to 10 |
| `SSCAN {a}long 0 MATCH`, 1 KB | 389 to 408 | 10 to 29 |
| `CLUSTER GETKEYSINSLOT 15495 1000000` | 14 to 22 | 9 to 11 |
| `MGET`, 1M keys | 67 to 89 | 11 to 13 |
| `EXISTS`, 1,000 keys of 64 KB | 208 to 215 | 5 to 12 * |
| `SUNION`, 1M absent keys | 77 to 118 | 6 to 11 |
| `MSET`, 500k keys | 46 to 110 | 48 to 85 |
| `WATCH 1M keys, UNWATCH` | 878 to 1033, failover | 11 to 23 |
| `MULTI, 300k GET, EXEC` | 4 to 12 | 5 to 14 |
| `SMISMEMBER {a}set`, 1M members | 6 to 13 | 10 to 18 |
| `SET a 1`, 1M times GET | 9 to 13 | 12 to 16 |
| `COMMAND INFO`, 16k names | 26 to 46 | 8 to 20 |
| `CONFIG GET`, 16k patterns | 18 to 21 | 1 to 6 |
| `CLUSTER KEYSLOT`, 60 MiB | 216 to 224 | 4 to 16 * |
| `INCRBY a`, 60 MiB of digits | 25 to 42 | 5 to 10 * |
| `ECHO`, 60 MiB | 38 to 51 | 9 to 16 * |
| `GET {a}large`, 60 MiB | 39 to 44 | 20 to 25 * |
| `DUMP {a}large` | 150 to 197 | 18 to 22 |
| `HGET {a}hash large`, 60 MiB | 89 to 143 | 65 to 71 * |
| `SET {a}copy`, 1 MiB | 2 to 7 | 4 to 6 |
| `SET {a}copy`, 60 MiB | 128 to 173 | 69 to 223 * |
| `DUMP {a}set`, 1M members | 29 to 121 | 10 to 79 |
| `SMEMBERS {a}set` | 4 to 34 | 42 to 180 |
| `ZUNION 1 {a}set` | 58 to 86 | 16 to 34 |
| `SUNIONSTORE {a}copy {a}set` | 11 to 124 | 11 to 192 |
| `SPOP {a}copy 130000` | 9 to 15 | 12 to 18 |
| `LCS {a}text {a}text`, 16M cells | 6 to 9 | 1 to 2 |
| `EVAL return #redis.call('SRANDMEMBER', '{a}set', -400000)` | 84 to 143 | 41 to 46 |
| `EVAL return #('x'):rep(1e7)` | 57 to 72 | 3 to 8 |
| `EVAL local s = ('x'):rep(4e6) for i = 1, 20 do s:upper() end` | 183 to 209 | 3 to 7 |
| `EVAL local s = ('x'):rep(1e7) for i = 1, 20 do redis.sha1hex(s) end` | 68 to 109 | 4 to 6 |
| `EVAL ... for i = 1, 3 do table.concat(t) end` | 396 to 646, failover | 5 to 8 |
| `EVAL ... for i = 1, 3 do cjson.decode(cjson.encode(t)) end` | 59 to 136 | 4 to 8 |
| `EVAL ... for i = 1, 200 do table.remove(t, 1) end` | 24 to 54 | 5 to 8 |
| `EVAL return type(loadstring(('a = a + 1 '):rep(3e5)))` | 86 to 86 | 1 to 5 |
| `EVAL local t = {} for i = 1, 4e5 do t[i] = {} end` | 13 to 18 | 4 to 5 |
| `EVAL local t = {} for i = 1, 5e5 do t[i + 0.5] = i end` | 12 to 35 | 12 to 15 |

Starred rows were measured again after the last change, which made input buffers skip the sizes from 4 to 64 MiB: before it, every 60 MiB request stalled for 31 to 55 ms,
and we had blamed the final `free`. The cause was `realloc`, which copies below glibc's largest mmap threshold of 32 MiB.

## Steps that are still long

| Step | Why |
| --- | --- |
| The commit of tens of MiB or of 500,000 keys | A transaction enters the overlay and the log as one batch with one checksum. It needs batches that are built in steps. |
| Reading or writing one hash value of tens of MiB | The range index copies a value whole |
| 60 to 190 ms in the seconds after such a write, in both versions | They hit whichever case ran next, so we suspect the checkpoint; not profiled |
| One Lua instruction that rehashes a large table, or the string table | Inside the virtual machine; bounded by the heap limit |
| PINKV STATUS, CLUSTER NODES and SHARDS on hundreds of shards | Formatted in one step; not measured |

## Decisions

**Noticing a client that has left.** TCP reports a close and a shutdown of the sending side alike, and `echo KEYS | nc -N` expects its reply. Cancelling at end of input
would break that, and polling the socket in each handler would miss the waits. One task per connection waits for the close, and gives each later request 1 s, or none once a
reply has failed. It closes the reply queue, which destroys the request's coroutine as CLIENT KILL does, so no handler needed a change. Writes finish, as in Redis.

**Very many keys.** A lower limit on keys would have broken programs. Locking in steps would have lost the arrival order that excludes deadlocks. So locks have
two levels; the price is one more claim for each suspended transaction, and a slot that waits for its largest requests.

**Lua's libraries** (options reasoned):

| Option | Result |
| --- | --- |
| Rewrite each function with a work counter, like the pattern functions | A dozen functions and a JSON codec, each with error texts to match |
| Suspend in the allocator | Misses loops that allocate nothing, and strings that are already interned |
| Run large scripts on a worker thread | They share the reply and the request with the loop |
| **Wrap four API functions at link time** | Every long loop of the libraries calls one. It needs the static libraries. |

The parser and `cjson.decode` own memory that `lua_close` does not know, so an abandoned script finishes them, in steps. The hook used to yield more often as the largest
block grew, which made a loop over a million-element table take 3.1 s; it now reads the clock instead, and the loop takes 1.7 s. A pipelined one-command script cost
2.9 to 3.8 µs of CPU before and 3.5 to 4.0 µs after, and GET 0.78 to 0.98 and 0.76 to 1.03 µs, in three alternating runs.

**HTTP.** Redis drops a connection at the commands `POST` and `Host:`, so an HTTP/1.0 request with another method gets through. We also recognize the request line, before
quotes are parsed. A line that only ends in `HTTP/1.1` is not enough, because `SET protocol HTTP/1.1` is a fair command; the target must have one of HTTP's forms.

## Wrong guess

We expected a million watched keys to cost about 50 ms. They cost a second, and a failover each time.
