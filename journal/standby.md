# A standby cluster

Not built. This entry has what reading the code showed, so that the work can start from it.

## The hash seed

Delete and expiry records have only a digest, so a follower that replays them needs the source's seed.
A new cluster has its own.

| Option | Verdict |
| --- | --- |
| Log each deleted key's name in an annotation, and keep the standby's seed | The change feed needs those names anyway. But the active expiry would read a record per key, or else the standby would have to expire keys itself, including the anchors of spilled collections, which have always expired. |
| Change the seed of empty stores | The hasher is constant and shared with workers, and a store without keys can still have files |
| `pinkv init` takes the archive's seed | Simple, but `standby start` would refuse every ordinary cluster |
| **`standby start` removes all shards, sets the seed, and creates as many new ones** | Preferred. No data ever exists under two seeds, and the new shards start with no logged time. The supervisor must then take the seed from its view when it creates a copy. |

## Following

- The position in the source must commit with the data, because member records name the old state and
  cannot be applied twice. A control record has a batch of its own, so that needs a property update
  that can end a data batch.
- A migration's tail appends raw records only to slots that nobody reads. On a standby's primary they
  would meet suspended reads, so its applier must wait for transactions as a replica's does.
- The logged time must follow the lowest of the sources' times, and the active expiry and the removal
  of fields must be off. Tagged deadlines need the source's floors, as in an import.
- A gap, a recovery or a restore in the source reloads its slots from the next snapshot.
- A handoff would have to carry positions. Refusing migrations on a standby avoids that, and the
  relief of hot shards must then be off.
