# Bug 115: a replaced primary dropped SCAN

- **Found by** an independent tester (model), replication.
- **Symptom.** During `replace-node`, SCAN and the requests behind it got no reply.
- **Cause.** SCAN waited up to 8 s for a role, and the removed copy closed after 2 s.
- **Fix.** On a removed or outdated copy, SCAN, KEYS, DBSIZE and RANDOMKEY get TRYAGAIN at once.
- **Test.** `LostStreamScenario.RemovedCopyRefusesAScanBeforeItCloses`.
- **Cost.** None.
