# Bug 513: a reset hides the refusal of a wrong cluster secret

Found by [running the unit tests with other seeds](seed-dependent-tests.md). Open; no fix has been
attempted.

**How it shows.** A node with a wrong secret sometimes reports `reset by peer` in place of that
cause. It is refused either way.

**Cause.** `PeerNetwork::AdmitConnection` sends its refusal and closes while the caller's request is
still arriving, so the reset can discard the refusal.

**Proposed fix.** Reading until the caller closes, within a short limit.

**Tempting, but wrong** (reasoned). Without a limit, refused connections could occupy all pending
handshakes. Accepting the reset in the test would hide the missing cause.

**Test.** None is marked as an expected failure.
`PeerAuthenticationTest.RequiresTheSameSecretAtBothEnds` fails for 2 of 100 seeds, but not for the
default one.
