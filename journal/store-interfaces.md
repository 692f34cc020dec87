# Splitting the interface of Store

## Problem

`Store` held its ten components by value, so `store.h` included all of them, and through `StoreCore`
the key index and the range index. 312 of 742 translation units included it. An edit to a private
member of a hash table or a memtable rebuilt the cluster layer, the server and most tests. With about
85 public methods, nothing said which of them a caller depends on.

## Options

| Option | Why not |
| --- | --- |
| A pointer to a private implementation, with forwarding methods | Every accessor becomes a call. `applied()`, `is_writing()` and `GetSlotAccess` run several times per request. It also names no interfaces. |
| Four interfaces with a shared virtual base for the accessors | `Store` cannot be final, so each accessor would load the base's offset from the vtable first. |
| Four facade objects, as in `store.replication().Commit()` | It changes every call site, while other work was changing the same files. |
| Abstract interfaces over a plain struct of visible state | Chosen. |

Only the last one was built.

## Design

- `StoreView` has the inline accessors. They read `VisibleStoreState`, the part of `StoreCore` that
  names no index, through one pointer.
- `ReplicatedLog` extends it, and `SlotTransfer` extends that, because a migration logs its steps.
  `KeyAccess` and `StoreResources` need no state. So no base is inherited twice.
- `Store` is their union, and `StoreImpl` is final. `Transaction`, `KeyWatch` and `StoreRepair` hold a
  `StoreImpl`, so their calls stay direct.
- `transaction.h` had to lose the indexes too, or the server would still compile them. Eight inline
  methods moved to the source file, and `KeyInfo` left the key index.
- `DiskMonitor` had escaped through `throttle().disk_monitor()`. Its four outside uses are methods of
  `StoreResources` now.

## Results

Translation units that include each header, from `ninja -t deps` (738 in all):

| Header | Before | After |
| --- | --- | --- |
| `store_core.h` | at least 312 | 21 |
| `applier.h` | at least 312 | 8 |
| `key_index.h` | at least 312 | 42 |
| `range_index.h` | at least 312 | 41 |
| `store.h` | 312 | 307 |

`store.h` itself hardly moved, because `CopyContext` hands the whole store to the cluster layer. It
changes far less often than what it used to include.

Instructions per command in `command_benchmark`, counted by callgrind over the measured loop:

| Command | Before | After |
| --- | --- | --- |
| `SET` | 2,127 | 2,130 |
| `GET` | 1,616 | 1,618 |
| `INCR` | 2,763 | 2,767 |
| `HSET`, 8 fields | 4,071 | 4,077 |
| `HGETALL`, 32 fields | 11,296 | 11,307 |
| `ZINCRBY`, 129 members | 8,047 | 8,083 |

## DiskPressure

`is_disk_space_scarce` and `is_disk_space_ample` looked like two thresholds of one quantity. They were
not: a full sync that waits for a compaction set the first on a disk with ample space. Folding that
into the highest pressure would have divided the source's limit on unflushed log by the node's number
of copies, and so slowed its writers. It is the separate flag `is_compacting_for_sync`. One case did
change. A seeding copy whose download alone nearly fills a large disk used to have both flags, and
skipped the space check before each file. It now has high pressure, and makes that check.

## What went wrong

About 20 files relied on headers that `store.h` brought in. One missing include was made after the
last full build, and broke the main branch for some minutes.
