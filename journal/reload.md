# Reloading secrets and certificates

In 0.2.0 SIGHUP ended a node without a handover, and files were read once. A certificate that had been renewed on disk expired in memory.
Open connections hid that, until one restart needed new ones and no shard could serve. The options are reasoned unless they have numbers.

## Noticing a change

| Option | Verdict |
| --- | --- |
| inotify | A rename ends the watch on a file. A Kubernetes volume swaps a link two levels up, certbot swaps one elsewhere, and NFS reports nothing. |
| Poll `stat` | Misses a rewrite within one timestamp tick, and `cp -p` |
| **Read the files each second and compare the bytes** | Chosen. At most eleven small files, and no case depends on how they were replaced. |

A poll can see half a file, and the first three bytes of a password are a valid password. So content counts only when two consecutive polls
agree. SIGHUP skips that wait, because its sender has finished writing. The bytes that were compared are the bytes that are parsed
(`SettingFiles`), which is why the PEM loading moved from OpenSSL's file functions to memory. A certificate without its key needs no rule of
its own: the pair fails to load, the old pair stays, and a failed value is retried at each poll. That also covers a certificate that is not
valid yet.

`--password-file <(command)` worked in 0.2.0, and a second read of that pipe is empty. A pipe's first content is therefore kept.

The configuration file is read only on SIGHUP. Operators edit it in preparation for a restart, and it will hold limits that should not
change on each save.

## Reaching the event loops

| Option | Verdict |
| --- | --- |
| Post a new `NodeSecurity` to each loop | Every peer port, client port, session and etcd client holds a copy or a reference, and each would need a setter |
| `std::atomic<std::shared_ptr>` | Also a lock inside, and harder for race detectors to follow |
| **An immutable value behind a mutex, shared by all copies of a `Secret` or `TlsContext`** | Chosen. It is read once per handshake or `AUTH`, never per request. |

Whether a protection is on cannot change without a restart, so `Secret::empty()` and the null test of a TLS context take no lock. A peer
handshake may read the cluster secret twice and see two versions. Consecutive steps of a rotation accept the same presented value, so that
is harmless.

Files are read on a thread of their own. On the signal thread a hung mount would delay SIGTERM's handover, and on a loop a bundle of
authorities would delay requests.

Other settings take the same path through a `SettingHandler`, which gets the validated configuration. `log-level` is the first.

## Limits

`Node::ApplyLimits` sets the memory limit, the lease cap and both transfer rates, at the start and at a reload, so there is one code path.

| Limit | Design | Rejected |
| --- | --- | --- |
| Transfer rates | Waiting steps recompute their start every 10 ms anyway. A relay slept for its whole delay, 100 s for 1 MB at 10 KB/s, so it now wakes each second. | Restarting the transfers |
| Lease cap | The path that reacts to a shrinking disk also reacts to the cap. A closed copy's leases cannot be revoked, and the first design stayed above the cap while one was closed; the open copies now make room for them. | Keeping the old cap until the leases end: an operator lowers it because the disk is needed now |
| Memory | The balancer reads the limit in each round | Refusing a limit below the indexes. A start accepts it too, and the next reload undoes it. |

Each thread's free lists, at most 8 MiB, keep the bound that `memory` gave them at the start. The balancer counts them as overhead.

## etcd's password

etcd has one password per user, so no order of "change etcd" and "change the file" is without a gap in which a failover cannot
authenticate. The client now tries each line of the file.

## When to warn

A fixed 30 days would warn throughout the life of a 7-day certificate, and at the moment at which a 90-day one is usually renewed. The
warning starts with the last quarter of the lifetime, at most 30 days ahead. It covers the chain that verifies the node's certificate, so
an expired root that is merely still in the bundle raises nothing.

## Failures and wrong guesses

- `pinkv local` stored the canonical path of each file, so its nodes would never have seen a swapped link. It now stores the absolute path.
- The first version refused an expired client certificate in `TlsContext::Load`. That would have stopped a node whose etcd never asks for
  the certificate. The dates are now checked only when a working certificate would be replaced.
- No program can handle a signal before it has been loaded. On the loaded development machine, a SIGHUP 1 ms after `exec` ended 20 of 20
  processes, one after 2 ms ended 3, and one after 10 ms none. So `pinkv local` starts nodes with SIGHUP blocked, and the unit restarts a
  node that SIGHUP has ended, which systemd otherwise counts as a clean exit.
