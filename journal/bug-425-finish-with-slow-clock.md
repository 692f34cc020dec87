# Bug 425: with a slow clock, `export --finish` omits the last writes

Found by an independent tester (model) of import, feed and export. With the export's clock 1 s or
more behind, the finish succeeded without a write that had followed a quiet second.

The end was the local time, or the newest event's, plus 500 ms. An object that was sealed before the
request could pass it. The export now ends at a [log barrier](log-barrier.md). So does an export
without `--follow`, which had the same margin. If its archive stands still, it now checks that it
has the catalog's latest restorable time, and warns. That is judged
[for each shard](bug-548-export-waits-for-stopped-shard.md).

Cost: see that entry. Tests: `export_finish_with_wrong_clocks.py` and
`FeedScenario.CursorPassesABarrierOnlyAfterEveryEarlierWrite`.
