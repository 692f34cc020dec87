# Bug 451: a migration silently ends ioredis' shard subscriptions

Found by an independent tester (model), shop. Open; no fix has been attempted.

**How it shows.** After one migration of a channel's slot, 10 of 16 ioredis clients that only
subscribe got no further message and no error. Socket.IO's sharded adapter is such a client. Valkey
lost none in 45 migrations.

**Suspected cause,** from reading. `UnsubscribeFromDepartedSlots` sends `sunsubscribe` as soon as
the source gives up the slot, when other nodes may still list the old owner. ioredis refreshes once
from a random node, sees no change, and stops.

**Proposed fix.** Sending `sunsubscribe` once the nodes have the new route, or again after that.

**Tempting, but wrong** (reasoned). Waiting only for the target's activation leaves the other nodes
outdated.

**Test.** `tests/known_bugs/cases/shard_subscription_lost_in_migration.py`, an expected failure that
may miss, because it depends on timing or load.
