# Review of the change feed, the export and the standby

The review read the annotations, `streaming/changes`, `tools/feed` and `node/standby`, and then aimed
real processes at them. The store was `file://`, and the machine was busy.

## What broke

| Bug | Found by |
| --- | --- |
| [381](bug-381-repeated-export-empties-a-live-target.md): a repeated export empties a live target | Reading |
| [382](bug-382-export-misses-a-lost-clear.md): a lost clear, or an eviction, goes unnoticed | Reading |
| [383](bug-383-forced-promotion-with-outdated-slots.md): a planned switch drops writes | Reading |
| [386](bug-386-standby-of-a-standby.md): chained standbys mix collections | Reading, and then a comparison |
| [393](bug-393-standby-keeps-keys-that-expired-in-an-outage.md): expired keys stay on a standby | A real outage of five minutes |

## What held

A comparison covers each key's type, members and deadline, field deadlines, and streams' groups. It
also counts a standby's reloads, which would hide a wrong write.

| Trial | Result |
| --- | --- |
| About 40,000 random commands, with two seeds. They shrink large collections to one member, move an element onto its own key, store into their inputs, and use deadlines of 1 to 300 ms. | The standby and Valkey equal the source, without a reloaded slot. All ids of the feed are unique. |
| An archive that starts under load on existing collections, then resizes to 4, 1 and 3 shards, with failovers and restarts on both sides | Equal, and the feed has no gap |
| 33,000 keys or fields expire during 14 migrations and 4 restarts | Equal |
| `promote --force` under writes and migrations on both sides, with a restart of a source's node, a standby's node or the whole standby | Every acknowledged write, in 1.3 to 3.8 s. One run each. |
| `promote` after the source is killed, with the same faults | A prefix of each list, in 3.6 to 4.1 s. The source returns retired. |
| A recovery that abandons writes, a handoff or an activation | The standby is equal, and the feed has its resets. So is the export, except that it stops with a clear error at the lost slots of the last case. |
| A proxy drops 12 of Valkey's replies | Equal, without a reloaded slot |
| HSET, RPUSH, XADD, APPEND and COPY onto keys that expired without a name | Equal: each is logged as a replacement |
| COPY of 1.5 million members, LREM of 133,333, strings of 60 MB | The sampled replies are equal. Peak memory: 510 MB on the standby and 474 MB on the source, of 512 MiB. |

The feed peaked at 690 MB in that last trial. It holds a string's whole line, and JSON takes six bytes
for a zero byte.

Without an archive, a write tests a flag and a null pointer, and logs nothing new. That is from
reading, and was not measured again.

## Not examined

- S3, hundreds of shards, and steps of the clock.
- An activation inside a gap. `departure_search.cc` was only read for that case.
- Whether a standby that migrates all the time ever finishes the fill of a huge collection. Each
  change of its slots starts that fill again.
