# The end of a refused pipeline

## Problem

After a refusal, the rest of its pipeline on that slot must be refused, and its retry must execute. RESP
marks neither, so [pauses of the input decide](bug-008-pipeline-runs-after-refusal.md). The manual gave
one rule: a pause of 250 ms, or about a second. The code had four:

| Refusal | Its pipeline ended | Fault |
| --- | --- | --- |
| `TRYAGAIN` | At a pause that started at 250 ms and shrank by a quarter of each earlier one | Two pauses of 200 ms ended it. So did a part of a TLS record ([390](bug-390-timer-precedes-input-after-a-stall.md)). |
| An overload | The same, but the pauses of earlier pipelines counted | [415](bug-415-back-to-back-pipelines-reorder.md) |
| `MOVED`, on a copy that has become the primary | Once all pauses added up to 250 ms | A paced pipeline of 300 ms ended early |
| `MOVED`, on a replica | When the error was sent | [414](bug-414-replica-read-overtakes-redirected-write.md) |

Each also counted a stall of the server as a pause of the sender.

## Decision

`pipeline_end.h` has the states and the one rule: a pause of 250 ms ends the pipeline, and so do shorter
ones that add up to 900 ms. The required pause stays at 250 ms until 650 ms are used. A long pause counts
only as far as the socket was seen to be empty. Of the time between two polls, 100 ms count at most.

| Option (reasoned) | Verdict |
| --- | --- |
| One class for all refusals | An overload must not hold a multiplexer's replies, and refuses thousands of slots. `TRYAGAIN` must replace held reads. They share the rule, but not the table. |
| A sum of 1 s | A held refusal would miss a client's timeout of 1 s. |
| Counting only the time in which the socket was seen to be empty | A socket with input at every poll would never pause, so a multiplexer's slot would stay refused. |
| Ending a pipeline at any input that follows its last reply | A sender that is slower than the server always looks like that. |

`PipelineTimingTest` generates packet timings up to those limits for all four cases. It checks that no
later request executes, that other slots proceed, and that an immediate retry executes.

The first version counted only the time in which the connection waited for input. A replica's busy
connection waits for read indexes instead, so its slot stayed redirected for longer than a second, and a
saturated one would never have recovered. A sender's pauses now also count while its requests execute.

## What remains

- Any end by time can split the *next* pipeline of a client that did not wait for a held reply. That
  concerns replicas, which hold nothing: a read or SPUBLISH can overtake a redirected read or SPUBLISH,
  900 ms after the slot's last redirected write.
- On a READONLY connection, a redirected read covers only the input that arrived before its error was
  sent, because [its retry may come to the same replica](bug-558-replica-reads-exhaust-redirects.md).
- The hold of a renewed redirect is [bug 506](bug-506-renewed-redirect-holds-replies.md).
