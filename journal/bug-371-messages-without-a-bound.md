# Bug 371: messages that awaited a commit had no memory bound

Found by reading. Fixed. No release has it.

With both replicas paused, four pipelines of scripts that each publish 16 MB took a node with 512 MiB
of `memory` to 1,969 MB. One transaction's messages had a limit, but they are not in the log, and the
replies are small, so nothing slowed the next transaction.

A port now commits no transaction with effects while earlier ones wait and 128 MiB of messages exist.
The same load peaks at 190 MB, and every script succeeds once the replicas resume. Charging the client
memory was the alternative; it would fail a PUBLISH in the middle of a script whose writes commit.

**Test.** `test_messages_that_await_a_stalled_commit_take_bounded_memory`.
