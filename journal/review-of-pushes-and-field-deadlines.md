# Review of pub/sub, client tracking and field deadlines

It also covers the fixes of bugs 362 and 363.

## What broke

All were found by reading, and then shown by a test.

| Bug | Effect |
| --- | --- |
| [364](bug-364-client-cache-stays-stale.md) | Four missed invalidations |
| [365](bug-365-blocked-client-gets-no-pushes.md) | A blocked client got no pushes |
| [366](bug-366-publish-overtakes-its-pipeline.md) | A message overtook a write or a message of its client |
| [367](bug-367-full-node-cannot-read-a-hash.md) | A full node refused reads of a hash |
| [368](bug-368-salvage-guess-stops-every-copy.md) | A salvage's guess had key spaces that disagree, and a lost stream read as absent |
| [371](bug-371-messages-without-a-bound.md) | Messages took memory without a bound |
| [372](bug-372-lost-hash-counts-expired-fields.md) | HLEN of a lost hash counted expired fields |

Writes to a large hash with deadlines took [four to five times](field-deadlines.md#cpu-time) Valkey's time.

## What held

- **The simulator's histories** now have HSETEX, HPEXPIREAT, HPERSIST and HPEXPIRETIME, in a key kind
  of their own. Fields expire once and in the order of their deadlines, within the clock bounds of
  keys. That puts them through clock jumps, failovers, migrations, WATCH, scripts, COPY, RENAME,
  backups and the archive. None of the 640 fixed seeds broke a history. One left two `remove-shard`
  operations waiting for each other, which is unrelated. A build whose commands ignore due fields
  fails 7 of the first 60 seeds.
- **Client caches.** Three clients (default, BCAST, NOLOOP) cached strings, hashes, lists, streams and
  sorted sets beside three writers with blocks, scripts and blocking pops. In 77 rounds, a quarter of
  them with a failover, a migration or a paused primary, all 3,654 cached values equalled the
  primary's once writes had stopped. This ran after the fixes of bugs 364 to 366.
- **A read that becomes a write** kept its position in 300 pipelines, as a command, in EVAL_RO and in
  MULTI. A replica redirected it or had the removal.
- Names of 0 and 65,536 bytes, deadlines up to 2^63 - 1, and COPY, DUMP, RESTORE and RENAME of 300,000
  fields. After a restart of each node, HLEN waited 1.2 s for 280,000 fields that expired at once.
- A salvage keeps deadlines. Links work with passwords, TLS and a cluster secret.

## Only read

No fault was found in the readers of `KeyInfo::expiry`, in the lifetimes at a port's shutdown, in the
broker's locking, or in the fixes of bugs 362 and 363. No sanitizer ran.

## Not examined

Links during a rotation of credentials or beside a node of version 0.4; the read-only user on a hash
with a due field; a repair that loses a part of a hash's deadlines; the time of delivery to subscribers.
