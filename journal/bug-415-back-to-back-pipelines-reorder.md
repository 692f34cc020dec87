# Bug 415: in back-to-back pipelines, writes executed after an earlier one was refused

**Found by** an independent tester (model), serving path.

**How it showed.** A client sent pipelines of 200 writes in packets 1 ms apart, and started each as soon
as it had read the last one's replies. Request 20 got `TRYAGAIN`, and 89 to 173 later writes on its slot
executed.

**Cause.** One number served two purposes: whether the client is a multiplexer, and which pause ends its
pipeline. Pauses within a pipeline lowered it, and only idle time between two raised it again.

**Fix.** Admission keeps that estimate. Order has [its own sum of pauses](pipeline-order.md), which starts
at 0 whenever input follows a fully answered pipeline. The hold that separates a retry from its pipeline
follows that sum too. Otherwise the next pipeline would inherit the refusal, and be split where it ends.

One exception: a connection that has used up the sum, counts as a multiplexer, and was refused within the
last 900 ms starts no new pipeline. An overloaded loop refuses a multiplexer's whole turn, which answers
all its requests. Each turn's slots would then stay refused for another 900 ms (reasoned). Its last
reply is held meanwhile, so that a client that waits for its replies
[leaves the exception](bug-556-long-pipeline-unprotects-later-ones.md).

**Cost.** A multiplexer that was idle just before an overload has its refused slots covered for the first
900 ms, with each reply held until its next request.

**Test.** `PipelineTimingTest.OverloadRefusesTheRestOfEachOfManyBackToBackPipelines`.
