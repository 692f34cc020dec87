# Bug 509: a few connections used up a shard's watches

**Found by** a reviewer (model) of [the logged watches](review-of-watches-and-pipelines.md).

**How it showed.** A few connections each watched 40,000 keys and closed. Every WATCH on the shard then
failed for 60 s, from any host.

**Cause.** Every checkpoint holds the open watches, so they are limited to 4 MiB. That room went to
whoever came first. One connection takes up to 512 KiB, because a watch costs 32 bytes in each slot.

**Fix.** Two rules, as switches use for shared packet buffers.

- A host may take as much as it leaves free. One host gets half of the room, a second a quarter, and so
  on, so a new host finds some.
- A watch must leave room for 256 others of its size, or for a quarter of the limit. So large watches
  are refused first, and the ordinary ones of the same address go on, also behind a NAT.

Records that are not applied yet count too. Otherwise pipelined WATCHes pass the check together.

| Rejected (reasoned) | Why |
| --- | --- |
| Ending the oldest abandoned watch | Its block could then overwrite a newer write without an error. |
| Merging a host's watches into one that covers the slot | It replaces an error for WATCH by an error for every plain block. |
| A fixed share per host | Too small for an application on one host, or too large for hundreds. |
| A limit on the slots of one watch | The manual allows a million keys in any slots of the shard. |

**Cost.** One host can have about 35,000 watches of one key on a shard, instead of 70,000. A host that
abandons more than 580 a second still gets errors for its own WATCHes.

**Tests.** `WatchScenario.WatchesOfManySlotsLeaveRoomForSmallOnes` and
`OneHostCannotUseUpTheWatchesOfAnother`.
