# Bug 261: a nested script interrupt left a dangling handler

**Found by.** `ScriptInterruptTest.RehashIsDividedIntoSteps` under AddressSanitizer, once, in CI: a stack use after return in `HandleSignal`.

**Cause** (by reading). A second signal arrived after the first had loaded the handler's address, and switched fibers. The first then resumed with
the address of a finished call's handler.

**Fix.** A signal takes the handler while it runs, so a nested one does nothing. It returns the handler only if that call is still running.

**Test.** That test shows it only with such timing. `InterruptTimerTest.HandlerIsNotInterruptedAndRunsAgainAfterItReturns` keeps a handler running for 100 timer intervals, and fails without the fix.
