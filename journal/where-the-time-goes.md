# Where the time goes

## Questions for more than one machine

One machine has no network delay, shares one disk between all nodes, and cannot serve 2 million
writes/s. No version after 0.3.0 has run on separate machines.

1. On 7 servers: do a replacement, a migration and a repair end on throttled disks and links with
   real delay, and what limits them? This also proves the script.
2. On 180 servers: where does the time of the main job go, and why are the last shards and moves last?
