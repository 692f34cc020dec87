# Bug 540: the cursor file passed changes that were still in the pipe

Found by an independent tester (model), clients. Fixed for consumers that do not read ahead.

**How it showed.** In `pinkv changes --follow --cursor-file FILE | consumer`, the consumer was behind and
crashed. Both runs together delivered 10 of 200 changes.

**Cause.** The cursor was saved once the lines were written, and a pipe holds 64 KiB.

**Fix.** The command waits for an empty pipe, writes the checkpoint line, and waits again. The first wait
alone would still lose what the consumer has in its input buffer. The checkpoint line needs another
read, which a loop over lines makes only after it has processed that buffer.

**Rejected.** Refusing a pipe is the only complete rule, but it would stop the manual's own example and
every program that follows it.

**Cost.** The feed pauses at each checkpoint until the consumer has caught up.

**Remainder.** The writer of a pipe cannot know what a consumer that reads ahead, or one behind a filter,
has processed. Such a consumer must store the checkpoints itself.

**Test.** `test_cursor_file_passes_no_line_that_the_consumer_has_not_processed`.
