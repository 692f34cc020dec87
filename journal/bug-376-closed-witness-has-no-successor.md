# Bug 376: a closed witness outside the placement got no successor

Found by simulator seed 1,000,900,162. Fixed. No release has it. It lost no data.

**How it showed.** A replica was demoted and became the witness. It was outdated, and closed its copy
just as a move took its node out of the placement. The primary then lost its disk before the
replacement had registered. One voter was left without a quorum, and the shard needed `recover-shard`
after one lost disk.

**Cause.** A node replaced a closed copy outside the placement only if that was a voter.

**Fix.** It replaces a witness too. The successor [counts in its place](logged-membership.md).
Keeping the outdated copy open would answer the seal, but it could not store the epoch record.

**Test.** `EtcdRollbackScenario.OutdatedWitnessIsSucceededOutsideThePlacement`.
