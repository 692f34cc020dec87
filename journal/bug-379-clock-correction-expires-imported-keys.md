# Bug 379: a corrected clock expired imported keys at the finish

Found by reading the code, before any release had it. Fixed.

**How it showed.** All clocks of a cluster jumped an hour ahead during an import, and were corrected.
Nothing expired, as intended. After `import finish`, every key whose deadline lay in that hour was
gone. A standby would have lost them at its promotion, possibly months later.

**Cause.** Setting a shard's time back adds a floor to all slots, so that the keys which have been
reported as expired stay so. A slot that follows a source ignores its floors and never sweeps them,
so the floor waited for the finish.

**Fix.** Such a slot gets no floor, because none of its keys has been reported as expired. A held one
still does: its finish may be in the log already.

**Test.** `FollowingScenario.CorrectedClockExpiresNothing`.
