# Bug 315: a seed port looked empty, and its FLUSHDB deleted everything

Found by an independent reviewer (model). Fixed.

**How it showed.** On a seed port DBSIZE was 0, and KEYS and SCAN found nothing. FLUSHDB on that
apparently empty server deleted the keys of all shards.

**Cause.** For reads the port imitated a Redis node without slots, and for flushes the whole cluster.

**Fix.** A seed port refuses every command on all keys, and names the alternative. `pinkv flush --yes`
runs the exactly-once protocol of [bug 10](bug-010-seed-flush-runs-again.md) in its own process.

A repetition needed one more rule. An interrupted command can leave a `CommitChange` in the network, and the
primary waited 10 s for it. It then deleted keys that were written after the repeated command had succeeded.
Now each flush or restore fences all changes that were prepared before it for any of its slots.

**Rejected.**

- A DBSIZE of the whole cluster: tools that ask every address would add it to the shards' counts.
- `PINKV FLUSH`, executed by the seed's node. It needs no peer credentials, but brings bug 10 back between the
  command and the node: a paused node executes the request after the operator has repeated it elsewhere.

**Test.** `ServerCommandsTest.SeedPortRefusesCommandsOnAllKeys` and `test_flush.py`, which also runs
`redis-cli --cluster check` and `--scan`. `ClusterFlushScenario.InterruptedFlushHasNoEffectAfterItsRepetition`
interrupts the command at every 100 us of its exchange; without the fence, 2 of those 60 runs deleted twice.

**Cost.** On a secured cluster a flush needs the cluster secret, as a restore does. Cluster clients are not
affected, because a seed port is in no slot map.
