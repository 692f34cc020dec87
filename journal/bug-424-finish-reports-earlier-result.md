# Bug 424: a repeated `export --finish` reports the success of an earlier one

Found by an independent tester (model) of import, feed and export. A finish was interrupted, its
request outlived it, and the export ended. The writers resumed. A second finish within 10 s took the
stored `finished`, and reported success with 0 of 100 keys.

Each request now has a random id, which the result repeats. A new id gets a new [log
barrier](log-barrier.md), and replaces an earlier request, whose command then fails. The export
releases the target in a script that checks both that the request still waits and that the state key
is its own, so a paused export cannot end its successor. A timeout withdraws the request in the same
script that looks for its result.

A related lead was right by reading: after the positions were removed, "absent" was the expected
position, which a server that has restarted empty also has. Now any doubt after the removal loads
everything again: a lost connection, another `run_id`, or a withdrawn request.

Cost: `--finish` and the export must have the same version; otherwise the finish times out. Test:
`test_finish_does_not_take_the_result_of_an_interrupted_one`.
