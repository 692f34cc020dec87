# Bug 500: on two hosts, a drifting clock expired keys early while the other host was down

**Found by** an independent tester (model), clocks. It is the remainder of [bug 202](bug-202-shared-host-confirms-drift.md). Fixed.

**Symptom.** The host with the primary and one replica ran 8% fast for 65 s, while the other host was down. After that host's return, GET found no key 2.2 to 2.7 s
before its deadline.

**Cause.** The two copies kept confirming each other's time. Bug 202 only kept that time from deciding a later tie. Active expiry needs no clock round, so the primary
logged the drifted time and its deletions, and the returning voter committed them.

**Fix.** After 4 s without another machine's sample, the own host no longer confirms the time if a voter is on another host. The extrapolation remains, and is still
renewed and passed to a restarted copy on the same host, so ties are decided as before.

**Rejected** (reasoned).

| Option | Problem |
| --- | --- |
| Gate only active expiry | The time of any batch expires the keys. |
| Test `is_unobserved_` | A restarted copy sets it only after its first confirmation, and would have the drifted time until the next check. |
| Revoke whatever the voters are | A shard whose voters share a host serves while the other hosts are down. Its TTL commands would stop. |

**Test.** `ClockConfirmationScenario.DriftDuringAnOutageOfTheOtherHostExpiresNoKey`. Without the fix the agreed time is 8 s ahead, and the key is gone. Its first version
corrected the clocks before the other host's return. The shard then waited 8 s to follow that step, and the key expired on time.

**Cost.** None in availability: without its only remote voter a shard serves nothing anyway. `unconfirmed_clock` is raised during such an outage.
