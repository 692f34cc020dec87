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

## Differences from Valkey

Valkey accepts any word in place of FIELDS in HPERSIST and the HTTL family; pinkv requires it, as for
HGETDEL. Valkey also counts and samples expired fields until it reclaims them.
