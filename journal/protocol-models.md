# Spin models of the implemented protocols

## Problem

The implementation departs from the design that was first model-checked: the promise is volatile,
learners register themselves, and a wiped member counts as an empty, untrusted reply. The handoff,
which has no abort record and is confirmed through the routing map, had no model.

## Results

No search found a violation. Each of the 23 weakenings has a counterexample, with parameters for
which the unweakened model has none.

| Copies | Epochs | Restarts | Disk faults | Voter changes | Unknown swaps | States | In ctest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 2 | 1 | 1 | 2 | 1 | 1,736,157 | Yes |
| 3 | 2 | 0 | 2 | 2 | 1 | 1,011,033 | Yes |
| 3 | 3 | 0 | 1 | 0 | 0 | 1,408,749 | Yes |
| 3 | 3 | 0 | 0 | 1 | 1 | 636,543 | Yes |
| 4 | 2 | 0 | 1 | 0 | 0 | 1,391,792 | Yes |
| 4 | 2 | 0 | 0 | 2 | 0 | 819,801 | Yes |
| 4 | 2 | 0 | 0 | 2 | 1 | 2,922,489 | No |
| 4 | 2 | 0 | 1 | 1 | 0 | 5,241,174 | No |
| 3 | 3 | 1 | 1 | 1 | 1 | 31,243,750 | No |

| Shards | Imports | Connections | Writes | Failovers | Hold timeouts | States | In ctest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 2 | 2 | 2 | 2 | 1 | 1,204,956 | Yes |
| 3 | 2 | 2 | 1 | 1 | 0 | 1,499,258 | Yes |
| 3 | 2 | 3 | 1 | 2 | 1 | Incomplete at 49,803,820, with a limit of 9,000 MiB | No |

Not covered: liveness, four copies with all fault kinds at once, replica read indexes, and
migrations of overlapping slot sets. The clock round has [its own model](speculative-batches.md#the-model).

## Choices and wrong guesses

- Logs are bit sets and messages take effect when sent, instead of arrays and channels. Channels
  would multiply the states by the orders of messages that commute (reasoned).
- Trusting a restarted copy at the commit address, instead of the append end, had no counterexample
  (two epochs, 1,029,975 states), although it had one in the design's model. The probable reason is
  that a reconnecting follower now replaces its acknowledgement. That weakening was replaced by
  trusting without any catch-up. The C++ keeps the stricter rule.
- Two weakenings passed at first because the budget was too small. Activating without a second
  holder needs three epochs, and committing before the leader's sync needs a restart and a disk fault.
