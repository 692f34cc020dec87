# The fleet's speed

## Questions for more than one machine

One machine has no network delay, one disk for all nodes, and compilers beside it, and it cannot serve
2 million writes/s.

1. On seven throttled servers, the smallest fleet: how long do a write, a migration, a replacement and
   the repairs of a lost machine take at d3ac0156 if each begins without a backlog? What is the
   capacity, and do a lost machine and a cold restart leave a backlog at 70% of it? Up to three such
   fleets run side by side, since a loss spoils a fleet for the next trial.
2. On the same: what does each change gain, against d3ac0156 on the same machines?
3. On 180 throttled servers, once: does the main job keep every write through a replacement,
   migrations and a machine's loss, and where does its time go? No run of that size has read its data back.
