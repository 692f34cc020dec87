# Deadlines of hash fields

**Problem.** Carts reserve single items, which needs HEXPIRE. Keys expire by [logged time](expiry.md),
with holds, floors and tagged deadlines, and several bugs came from those. Fields need the same
guarantee: one that any copy has reported as expired never returns.

## Options

| Option | Verdict |
| --- | --- |
| Test each field against the logged time, as for keys | The plan, for which the format had tags and a `latest` bound. Every scan, rank, sample and count would need a filter, HRANDFIELD could not seek by rank, and holds and floors would have to cover fields. Only reasoned. |
| **A field has expired once its removal is logged, and opening a hash removes the due ones first** | Chosen |

It was rejected for keys, because reads become writes and replicas cannot answer. For fields both
costs are small: only a hash with a due field pays, and the active expiry usually comes first. In
return no handler knows of expiry, and no hold or floor is needed, because a removal is ordinary data.

A transaction that meets such a hash without being a write with a clock check starts again as one.
On a replica that is a redirect. Removing in a separate transaction and then repeating the read was
the first idea; a hash in which a field expires every millisecond could starve that read.

One removal takes at most 2,048 fields. If more are due, a command waits while the active expiry
removes them in steps, and gets `TRYAGAIN` after 8 s. That is this design's weak case, where the
filter would have answered at once.

## The last field

EXISTS, DBSIZE, SCAN and WATCH read only the key index. If each field has a deadline, the key's
stored expiry is therefore the earlier of the last one and the key's own, so all of them work
unchanged, with holds and floors. The key's own deadline took the place of `latest` in the record.
The price is that EXPIRE and PERSIST read such a hash, and write its key again.

## Active expiry

The store finds due hashes in its scan for due keys, and reads their names. It cannot edit an inline
hash, so a task of the client port takes them from a queue and runs an internal command. That goes
through admission, staging limits, keyspace events and tracking like any write.

## CPU time

`bench/throughput commands`, in µs of the primary's busiest thread, on a 32-core VM with a load
average of 40 to 95. Each figure is the median of five samples, from each of two runs. Valkey 9.1 has
two replicas and no persistence. Small is 16 fields, and large 100,000; every field has a deadline.

| Command | Small | Valkey | Large, at first | Large | Valkey |
| --- | --- | --- | --- | --- | --- |
| HSETEX | 2.1, 3.3 | 3.4, 3.7 | 23.0, 21.6 | 8.4, 8.1 | 5.4, 5.8 |
| HEXPIRE | 2.1, 2.1 | 2.6, 2.8 | 23.6, 22.4 | 8.4, 8.0 | 4.3, 4.6 |
| HGETEX with EX | 2.8, 2.8 | 2.7, 3.2 | 22.9, 21.0 | 8.1, 8.2 | 4.2, 5.6 |
| HINCRBYFLOAT | 4.5, 4.9 | 3.7, 3.4 | 19.8, 17.4 | 5.0, 6.8 | 3.0, 4.6 |
| HTTL | 1.4, 1.2 | 1.2, 1.3 | 3.0, 2.7 | 3.3, **3.6** | 2.0, 1.7 |
| HMGET of one field | 1.1, 1.1 | 1.1, 1.1 | 3.1, 3.1 | **3.4**, 2.8 | 1.5, 1.5 |
| HPERSIST and HEXPIRE of one field | 3.9, 5.9 | 5.6, 5.4 | 22.3, 26.1 | **23.4, 26.2** | 6.6, 7.1 |

Bold figures miss the target of twice Valkey's time. At first every write sought the earliest and
the latest deadline by rank, which was most of its time. Both now follow from the stored bounds,
unless a field at a bound has lost its deadline. The last row still seeks: while one field is
persistent the key does not store the latest deadline. A read costs two lookups, of the value and of
the deadline, although only HTTL and the writes need the second.

## Differences from Valkey

Valkey accepts any word in place of FIELDS in HPERSIST and the HTTL family; pinkv requires it, as for
HGETDEL. Valkey also counts and samples expired fields until it reclaims them.
