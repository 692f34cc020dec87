# Bug 477: many migrations beside an archive exceed `memory`

Found by an independent tester (model), archive. Open; no fix has been attempted.

**How it shows.** 350 slots of an almost empty cluster migrate one at a time. A node of 96 MiB then
reaches 227 MiB, and 739 MiB after 700 migrations. `archive status` needs as much.

**Suspected cause,** from reading. `SpanGraph::VisitCoverages` copies the whole list of pieces into
every coverage. Retention builds that graph on the event loop every ten minutes.

**Proposed fix.** Linking each coverage to its parent, and building pieces only for the chosen
plans.

**Tempting, but wrong** (reasoned). Moving the work off the event loop would end its stalls, but not
its memory use.

**Test.** `tests/known_bugs/cases/archive_timeline_exceeds_memory.py`, an expected failure that may
miss, because it depends on timing or load.
