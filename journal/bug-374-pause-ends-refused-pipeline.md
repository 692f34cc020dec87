# Bug 374: a pause of the server could end a refused pipeline

Found by a model that read the admission control. It was never released.

**Symptom.** After an overload refusal, a later write of the same pipeline could execute, although
its sender had not stopped. The client's retry would then follow that write. This was shown on the
socket only: 50 s of pipelines under random `SIGSTOP`s did not reach it.

**Cause.** The refusal ends after 250 ms of silence, which is the time from a socket's last read to
the last poll that found it empty. The read was dated with the start of its turn. If the process was
paused between that start and `recv`, the read took everything that had arrived during the pause,
and the next empty poll made the whole pause count as the sender's silence.

**Fix.** The read is dated after `recv` has returned. A pause can then only shorten the silence. It
costs one clock read per `recv`, which was not measured.

**Test.** `UringRuntimeTest.PauseBeforeAReadIsNoSilenceOfTheSender`. Without the fix it reports 306 ms
of silence, where 156 ms have passed since the read.
