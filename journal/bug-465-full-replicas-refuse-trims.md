# Bug 465: full replicas end all consuming and trimming of a stream

Found by an independent tester (model), storage engine. Open; no fix has been attempted.

**How it shows.** A stream fills both replicas' disks, while the primary has room. After about
24,000 of 850,000 entries, XREADGROUP, XACK and XTRIM are refused permanently, although the replicas
have 14 of their 19 MB of reserve. Only DEL is left.

**Suspected cause,** from reading. `DiskMonitor::FitsOnFullReplicas` allows updates a fixed amount
of log since the first refusal. The replicas' checkpoints release that log, but the allowance never
returns.

**Proposed fix.** The allowance should follow the replicas' checkpoints, or their reported reserve.

**Tempting, but wrong** (reasoned). Without a limit, updates could exhaust the replicas' disks.

**Test.** `tests/known_bugs/cases/full_replicas_refuse_trims.py`, an expected failure that may miss,
because it depends on timing or load.
