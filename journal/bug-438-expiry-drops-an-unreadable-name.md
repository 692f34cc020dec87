# Bug 438: expiry dropped a name that was only briefly unreadable

Found by an independent tester (model), the feed and the standby. Fixed.

**How it showed.** Two copies had damage in a key's name, and the intact one was down for 3 s past the
deadline. The key was deleted, and the feed had no line for it.

**Cause.** Active expiry ignored the error of the read, and deleted the key without a name.

**Fix.** While an archive runs, such a key stays, and is tried again after 5 s. It reads as expired
meanwhile, and other keys do not wait for it. A damaged record may still yield its name.

**Failed attempt.** The first fix waited after every error but `kDataLoss`. Its simulation passed, and
the tester's case still failed: the copy that was down had stopped being a voter, so the two damaged
ones agreed on a loss. The name is now given up only under the rule of migrations and backups: no
repair is running, and `CheckLossesAreConfirmed` finds no absent copy.

**Remainder.** A name that every copy has lost cannot be in the feed.

**Tests.** `SourceRulesScenario.ExpiryWaitsForANameThatIsUnreadable` and
`.ExpiryGivesUpADamagedNameOnlyIfNoCopyHasIt`.
