# Authentication and TLS

Anyone who reached a port could read, write and move the data. The options below are reasoned unless they have numbers.

## Where TLS runs

| Option | Verdict |
| --- | --- |
| OpenSSL on the descriptor | It bypasses io_uring and the simulator |
| Kernel TLS | It needs a kernel module, and control messages for alerts |
| A `Socket` decorator with OpenSSL's memory BIOs | One more copy in each direction |
| **The same, with a BIO over the wrapped socket's buffers** | Chosen. Without TLS the decorator does not exist. |

Output is encrypted at the end of the turn, so a pipeline's replies share one record. A step encrypts 256 KiB and then waits for the
kernel, so a 64 MiB value neither stalls the loop nor is held as ciphertext too.

`bench/tls-cost`, medians of six runs (docs/security.md has the ranges): client TLS raised the nodes' CPU time from 24 to 30 us for a GET
and from 54 to 71 us for a SET. With 16 requests in flight a GET went from 3.1 to 3.7 us, and a SET did not change measurably. Peer TLS was
within the noise everywhere, presumably because peers exchange batches. The machine was overloaded fourfold and all ranges overlap.

### A handshake took 4.4 ms

`perf` showed generic big-number code. Wrong guess: Debian's static library lacks the assembly routines; it has them. The machine's OpenSSL
configuration preferred P-384, which OpenSSL 3.0 does not optimize. With P-256 a connection cost 0.8 ms, and with X25519 fixed in the code
0.7 to 0.9 ms. The fixed list was not kept: it would override the operator's policy and exclude later groups. A client port accepts one TLS
connection per turn to spread bursts. Handshakes on worker threads would be the next step, and election requests, which each open a
connection, would gain from reusing one.

## Peers

Mutual TLS alone would make certificates mandatory, so the base is an HMAC challenge-response. If the client proves first, a stranger gets
nothing to guess against, but a request waits two more round trips. If the server proves first, it waits one. Elections pay this several
times, so the server proves first and the secret must have 32 bytes.

Nodes also call each other's seed ports. Using the administrator's password there would send it to whatever has the port, so `NODEAUTH`
repeats the exchange in RESP.

## Permissions

One check precedes both execution and queueing in `MULTI`. It cannot be in the parser, which reads 32 requests ahead while an `AUTH` among
them changes the user. For the same reason an unauthenticated connection is parsed one request at a time: otherwise a large `SET`
pipelined behind `AUTH` would hit the limits for unauthenticated requests.

## Failures found by the tests with real processes

- Wrong guess: etcd answers a request without a token with "user name is empty". With client certificates, version 3.4 answers "permission
  denied", and running nodes never logged in after `auth enable`. That error now renews the token once too.
- With CLI11's `envname`, `PINKV_TLS_CA_FILE` overrode an explicit `--tls-ca-file`, because unselected subcommands shared the variable.

## Failed logins

Failed logins were unlimited and unlogged (part of bug 317).

| Option | Verdict |
| --- | --- |
| Lock the user | Anyone could lock out the application or the administrator |
| Delay the reply to a failure | No limit at all: a client opens more connections, and takes a millisecond of silence for a failure |
| **A token bucket per address, which delays every outcome** | Chosen |
| The same in a fixed array of hashed buckets | Bounded without eviction, but a guessing host delays unrelated ones |

The bucket alone would let one application with an outdated password block new connections of all others
behind its address, which is the usual state during a careless rotation. So a failure that equals one of the
address's last 64 is free; it tests no new password. With four, 30 clients that shared five outdated passwords
and one address got every right login from there refused. Proofs of the cluster secret are logged but never delayed:
the secret has 32 random bytes, and a delayed probe makes a healthy node look dead.

AUTH may run inside EXEC, which holds locks and cannot wait. There a login that is not due is refused, or one
block would test thousands of passwords.

The table has 1,024 entries, and evicts the least limited one. A shared overflow entry would have let 1,024
addresses delay everybody.

## Removed passwords

A connection keeps the password that it presented. Each port compares the accepted passwords twice a second,
and rechecks its connections only after a change, so requests pay nothing. Peer connections are left open
after a change of the cluster secret, because closing them all at once would interrupt every shard's commits.

## Refusals at the start

Three more defaults of bug 317 were guarded only by a note.

- **Plaintext beyond loopback.** A node now needs TLS on all ports, `https` for etcd, and a user or a client
  certificate there. The last proves nothing about etcd's own settings, but without it etcd cannot be checking
  anyone. An etcd on loopback gets no exception, because its other members are not. Turning TLS on needs a
  restart of all nodes together, so a rolling upgrade of a plaintext cluster needs `insecure`. Version 0.4
  refuses that key in its file but ignores the variable, which therefore also survives a rollback.
- **tmpfs.** `insecure` does not waive this one: it is about the network, and benchmarks set it.
- **etcd's status.** A denial skipped the check for a restored snapshot, and so did any four failures in a row.
  Now a denial ends the node, and other failures are retried; the node could not open a copy without etcd anyway.
  `--check` only warns about a silent etcd, because `systemctl reload` runs it. It fails if etcd rejects the
  login or wants a user: a warning there let an upgrade restart a node that could never reach its records.

## The Accept header

etcd's gateway calls etcd with etcd's own certificate, and etcd recognizes such a call only by a forwarded
`Accept` header (`AuthInfoFromTLS`). pinkv sent none, so a request without a token ran as the common name of
etcd's certificate. That explains the "permission denied" above. With the name `root`, a node never logged in and
had every permission: `test_node_does_not_act_as_the_user_in_the_certificate_of_etcd` shows that on 3.4.23.
The price is one warning in etcd's log for each request without a token, if it verifies client certificates.
Three idle nodes caused 45 of them in 20 s.
