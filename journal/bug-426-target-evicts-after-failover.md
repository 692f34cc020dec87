# Bug 426: the target evicts keys after its failover, and the finish succeeds

Found by an independent tester (model) of import, feed and export. Only the target's primary had
`noeviction`. Its replica was promoted and evicted over half of 3,000 keys, and the finish
succeeded.

The policy was checked once, at the start. The export now reads each primary's INFO every second
between its loads, and before and after it removes the positions. An evicting policy is an error. A
rise of `evicted_keys`, under a policy that was changed back, loads everything again. So does a new
primary whose count is not 0.

Cost: a topology request and one INFO per primary each second. A primary that starts to evict and is
lost between two checks goes unnoticed, if its successor does not evict. Test:
`test_finish_notices_an_eviction_since_the_start`.
