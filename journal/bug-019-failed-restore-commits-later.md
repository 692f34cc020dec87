# Bug 19: a restore that exited with "Not restored" replaced those slots later

Found by an independent tester (model), retries. Fixed.

**How it showed.** The command lost its link while a slow replica was staging, and exited 1. The primary committed 28 s later, and erased 200
acknowledged writes.

**Cause.** The primary committed once the files were staged, without asking. The command listed every slot without a reply as not restored.

**Fix.** The primary reports that it has staged, and commits only on `CommitChange` ([bug 18](bug-018-restore-repeats-import.md)). "Not restored"
lists only slots for which that message was never sent, or was fenced.

**Rejected.** A heartbeat from the command, with a timeout on the primary: a paused primary or a delayed heartbeat defeats it.

**What remains.** A commit message that is in flight when the link fails, or the command is killed, may still arrive. No protocol can tell
the command its fate without a link, so the error says exactly that.

**Test.** `RestoreScenario.SlotThatIsReportedAsNotRestoredKeepsItsKeys`.

**Cost.** If the command stalls for 10 s after the staging, the primary gives up that attempt, and the run is repeated.
