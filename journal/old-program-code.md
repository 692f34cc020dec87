# Dropping support for running releases before 0.4

**Problem.** About 40 checks of format levels 2 to 4, in 25 files, kept a cluster working beside
nodes of 0.1 to 0.3. No test ran such a binary, so nothing showed that they still worked, and each
new message had to be reasoned about for four releases. Several unit tests ran the store in a mode
that no current cluster uses: without expiry floors, holds and paged strings.

**Decision.** Every running node has level 4 or more. What reads stored data stays. One gate, for
level 5, remains.

## Keeping older nodes out

| Option | Result |
| --- | --- |
| Refuse if any node record is below level 4 | A stopped cluster could never start: its first node sees the other nodes' old records. |
| Trust `is_down` | A cluster that was stopped at once has no such flag, and 0.1 has no such field. |
| Connect to each old address | Upgraded nodes listen before they register, so nodes that start together would wait for each other. |
| A higher version in the peer handshake | 0.4 would be refused too, because 0.3 and 0.4 share theirs. |
| **Ask each such node for its version, then raise the version of the `cluster` record** | All releases answer `NODE-STATUS`, and all refuse to start on an unknown record version. |

The record is written after the probe, so a refused start changes nothing in a running old cluster.
A server that accepts the connection but does not answer may be a paused old node, so the new node
waits for it. An address that cannot be reached counts as stopped, or one dead machine would block
the upgrade. An old node behind a partition is therefore not detected. By reasoning, it cannot do
harm when it returns: it ignores etcd once it cannot decode the `cluster` record, and it rejects
every log message and acknowledgement, which now always carry the sender's time.

**Wrong guess.** That recording level 5 in `min_format_level` would stop 0.4. That release reads the
field only to choose the record's version, and never compares it with its own level. It would have
started and served. The record now has version 3 at level 5, and the real binary exits with
`etcd key "/pinkv/cluster": format version is 3, expected 2`.

## What stayed

A node of 0.4 can still send the forms of older levels: it uses them until its own view shows every
node at level 4, and after a tail stream that got no answer it sends a plain `TailRequest`. So the
receiving side of those messages stays. Only the sending side was deleted.

A new cluster starts at level 5. Raising the level a second after the start made two scenarios
fail that count etcd's transactions, and it gave every new cluster a few files of level 4.

## Error text

Six decisions depended on the wording of a message.

| Decision | Now |
| --- | --- |
| A takeover from a primary with a bad certificate looked for the word "certificate" | The replica performs one handshake and reads OpenSSL's verification result. A new error code was rejected: seven callers retry on `kUnavailable`, and each would have had to know it. The word also matched an alert about the replica's own certificate. |
| Logins, token renewal and the status permission of etcd | `DecodeErrorCode` maps etcd's descriptions once. Its gRPC codes cannot replace them: a wrong password and an outdated token can both be `InvalidArgument`. |
| `recover-shard` while a log is being read, and the history recorder after a refused migration | The reply code `INPROGRESS`, and `kInProgress` |
| Whether a handler's error is the command's reply or aborts the transaction | `kUserError` |
| A sync that asks its sources to compact | A field of the operation |

Version 0.4 decodes an unknown error code without complaint, but it matches none of that release's
comparisons, so a transient error could end a migration. A peer therefore gets `kUnavailable` for
every newer code. The load generator and `copy-keys` still read the text of other servers' replies,
for which Redis has only the code `ERR`.
