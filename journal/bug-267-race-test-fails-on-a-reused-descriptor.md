# Bug 267: the race test failed on a descriptor number that was reused

**Found by** a developer (model), in `make race-test`. It is a fault of the test setup; the server was right.

**Symptom.** In some runs ThreadSanitizer reported a race between `closedir` on a worker thread and an earlier `epoll_ctl`, `accept4` or `open` of the same
descriptor number on another thread. Twelve runs gave 14 such reports, and no other.

**Cause.** Sockets and files are closed through io_uring, which ThreadSanitizer cannot intercept. It kept the old descriptor's access history, and compared
the next user of that number with it.

**Failed attempt.** The suppression `race:^closedir$`. Four of the next five runs passed, which looked like progress and was chance: in 18 more runs, 5 failed
with the same report. It would also have hidden real misuse of a directory's descriptor.

**Fix.** `PrepareDescriptorClose` reports each such close through the sanitizer's system call hook. Nothing is suppressed.

**Test.** `make race-test` passed in 24 of 24 runs, three at a time on a loaded machine.

**Cost.** None: other builds compile the hook away.
