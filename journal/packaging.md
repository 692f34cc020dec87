# Shared libraries, and commands without io_uring

The package linked OpenSSL and Lua statically, so Debian's security updates never reached it. `pinkv status` failed under Docker's default
seccomp profile, while `node --check` passed. The options are reasoned.

## Two links from one compilation

| Option | Verdict |
| --- | --- |
| Shared libraries everywhere | The benchmarks copy the executable to machines without Lua |
| A preset for the package | Compiles the whole tree again |
| **A second link of the same objects** | Chosen. A property of the executable selects the libraries. |

Long Lua library calls are preempted through `--wrap` of four API functions, which does nothing to a shared library. `readelf -r` shows that Debian's
liblua5.1 calls all four through its PLT, as cjson does, so a definition in the executable interposes them. That depends on Debian's link flags, and
`test_package.py` therefore checks the dynamic linker's bindings and kills a script inside one long `table.insert`. The cost of the PLT calls is unmeasured.

## A loop for the commands

| Option | Verdict |
| --- | --- |
| Fall back when `io_uring_setup` fails | The fallback would run only where nobody tests it |
| Blocking sockets for the simple commands | Leaves backup and restore, which run from cron containers, and races between seeds |
| Emulate the ring | Multishot receives and provided buffers are most of the work |
| **A small `Runtime` on poll(2) and worker threads, always** | Chosen. It shares name resolution, listening and the path operations with the node's loop, and passes the same contract tests. |

As a check for a gross slowdown, a backup of 500 MiB over loopback ran alternately with both loops on the overloaded development machine. Two rounds took
2.7 and 3.1 s with io_uring and 6.2 and 4.1 s with poll; four later ones took 2.0 to 2.2 s and 1.9 to 2.2 s. A fast link and disk are unmeasured.

## FLUSHALL on a seed port

A seed port reports the role of a primary, and refused FLUSHALL.

| Option | Verdict |
| --- | --- |
| Answer OK, like a Redis primary without slots | `redis-cli -p 7000 FLUSHALL` would answer OK and delete nothing |
| Forward it to each primary once | Misses a slot that moves from an unflushed shard to a flushed one |
| Each primary returns the slots that it flushed; repeat until all are covered | Chosen for 0.3.0, and wrong: "another round" deleted later writes ([bug 10](bug-010-seed-flush-runs-again.md), [bug 11](bug-011-seed-flush-repeats-shard.md)). |
| **Prepare, commit, and ask for the outcome if the reply is missing** | Chosen. Each slot is flushed once. A stale view, a failover and a handoff only cause another round. |
