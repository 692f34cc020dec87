# One port per shard copy

## Problem

A node is the primary of some shards and a replica of others. In the Redis Cluster protocol an address has one role, and a replica has one
primary; stock clients build their routing tables on that. Each copy also belongs to one event loop.

## Options

All reasoned; only the last was built.

| Option | For | Against |
| --- | --- | --- |
| One port per process | One connection per client and machine | `CLUSTER NODES` cannot describe the node, so replica reads break. A connection carries keys of several loops: with four copies, three requests in four cross threads twice, and a pipeline's replies must be put back in order. |
| One process per copy | The same protocol view, and crashes are isolated | The lease cap, the I/O scheduler and the memory limit are per machine, and would need a protocol between processes |
| **One port per copy, in one process** | A request is parsed, executed and answered on one thread | A client that reads from replicas has 720 connections instead of 180 at the target size (240 if it does not). Firewalls must open a range. |

## Consequences

- Copies come and go, so their ports cannot be in a client's configuration. Each node has a fixed seed port that only describes the
  topology and redirects.
- A port derived from the shard id would need no state, but would span 480 ports for the four copies of a node. A copy takes the lowest free
  pair that [no other shard has had](bug-296-port-passes-to-another-shard.md) instead and stores it. If another program has taken a stored port, the copy moves; its id, not its address, is its identity.
- The kernel tears down the io_uring of a killed process asynchronously, so its listeners may outlive it. A restart therefore waits up to
  2 s for a stored port before it moves.
- A copy binds its ports after recovery. Binding first would leave clients and peers in the accept backlog for as long as recovery takes,
  where a refused connection makes them try another copy at once.
