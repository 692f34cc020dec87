# Bug 1: a merge of a deleted collection keeps a copy from opening

- **Found by:** independent tester (model), storage.
- **Symptom:** after a large collection was deleted, each restart or full sync failed with `collection N in slot 0 has a key of weight 2`.
- **Cause:** merges drop a dead collection from one run at a time, so its remaining runs need not add up. The range index was opened
  beside the key index and started its merges at once. Until the keys were loaded, every collection counted as live.
- **Fix:** `Store::OpenIndexes` still reads the runs beside the keys, but constructs the range index only after the key index. No merge
  exists without exact liveness. The failed merge never published anything, so directories that it had stopped open whole.
- **Test:** `DeletedCollectionTest` in tests/unit/store.
- **Cost:** a pending merge starts after the keys are loaded.
- **Rejected:** reporting collections as dead until then would drop live ones. Clamping the weight would hide real corruption. A wait
  inside each merge would leave the liveness scan and the repairs with the guess.
