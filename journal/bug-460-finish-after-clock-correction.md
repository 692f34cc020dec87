# Bug 460: after a clock correction, `export --finish` cannot succeed

Found by an independent tester (model) of import, feed and export. The nodes' clocks jumped an hour
ahead and were corrected. Each finish then timed out, although the target was complete.

The export kept the highest time of any event and of any write, and waited for the log to pass both.
The first is gone with the [log barrier](log-barrier.md). The second only serves to notice a
forgotten writer, and is now lowered to the newest time of any shard.

A quiet second without any clock was rejected. It needs a second barrier after the last write, which
adds up to 3 s to the pause.

Cost: none. Test: `export_finish_with_wrong_clocks.py --nodes`.
