# Bug 239: concurrent runs of `verify` failed

Found by a developer (model), from the lead of an independent tester (model). Fixed.

**How it showed.** With 12 runs at once on 400,000 keys, 8 of 24 failed with "this copy has no digest at address", both with and without writes.
The lead named two runs. That did not repeat: none of 108 runs failed, two or four at a time.

**Cause.** A copy computes one digest at a time and kept only the latest eight requests. A ninth cancelled the oldest, although its command still polled it.

**Fix.** An older request is dropped only if it has had no poll for 5 s, or none at all. None of 72 runs failed afterwards, 12 at a time.

**Test.** `DigestLeaseTest.LaterRequestsEvictOnlyARequestThatIsNoLongerPolled` failed without the fix.

**Cost.** Each waiting run keeps its checkpoint, within `lease-cap`.
