# Bug 165: a fault test read null for an acknowledged key

Found by `test_shards_serve_while_a_node_is_down[seed1-SIGKILL]`, and again by `test_primary_returns_with_an_empty_directory` in CI. Fixed. It was a bug
of the tests, not of the server.

**How it showed.** One read in a run returned null for a key that had been written long before. Later reads were right. Both times a node was down, and the
answer came from shard 0.

**Cause.** A copy keeps its port. The archive of 0.3.0 had been made on ports from 21000, inside the range that concurrent tests reserve from. When a fault test
had that range and its node was down, `test_released_data.py` could open a copy of the archived cluster on that node's port, which then answered for the same slot. The
address in the second failure, 127.0.0.1:21010, is the archive's first copy of shard 0, and both keys are in its slots. The first failure's address was not kept.

**Wrong guesses.** The first guess was that `LogWriter::AppendControlRecord` opens a slot before its import is applied. It cannot: the import record holds its slots until
then. The two tests then passed every repetition, each in its own network namespace, where no second cluster could answer.

**Fix.** The archive was made again with 0.3.0 on ports from 26000.

**Test.** `test_released_data_directories_open_and_move` requires that no copy listens on a port that another test may reserve. It fails with the first archive.
