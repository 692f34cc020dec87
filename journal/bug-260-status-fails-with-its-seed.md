# Bug 260: `pinkv status` failed if its seed froze between two requests

**Found by.** `test_writes_resume_while_the_old_primary_is_frozen`, once, in CI.

**Symptom.** `did not answer within 15000 ms`, although two other seeds were working.

**Cause.** The command selects a seed with one request, and sent `STATUS` only there. The paused node had been selected, probably because one of its threads
still ran just after SIGSTOP.

**Fix.** It asks another node after a failure, as `backup` does.

**Test.** `test_status_asks_another_node_if_its_seed_fails_after_the_selection`.
