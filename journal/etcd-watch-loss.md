# Lost etcd watch events

etcd 3.4.23 can drop events from a watch that is behind when a compaction runs. Its issue 18089 describes a deletion at the compacted revision that is
omitted while later events arrive. A node then kept a wrong view until its watch broke. The loss of the *last* event was already covered: a silent
watch compares revisions after 2 s. The options are reasoned.

| Option | Verdict |
| --- | --- |
| List all records periodically | Undoes what the watch relays save, and a relay would have forwarded the gap by then |
| List again at each gap in the revisions | A write outside the prefix is a gap too |
| Check in the background that the last position is not compacted | Finds the loss after the followers of a relay have it, and finds no loss of another cause |
| **Withhold a doubtful response, and watch again from the last delivered revision** | Chosen |

A current watch gets one response per revision, so only a response with exactly the next revision is trusted. The new watch starts at a revision that was
already delivered: it either replays everything after it, or reports the compaction, which causes a listing. Its first response is accepted, gaps included,
so each attempt makes progress. etcd serves history every 100 ms, which is the cost of a false alarm.

One case looks like a current response: a slow watch whose only missing revision is both the newest and the compacted one, and has a put beside the deletion.
With a retention of minutes, that needs a node that stops reading for that long, exactly one revision before the end.

## Later versions

No build of 3.5 or 3.6 was available: Debian 12 has 3.4.23, and the newest from conda-forge was 3.4.16. By their documentation the gateway keeps the `/v3/` paths
and base64 keys. The newer gateway library is configured in etcd's source to keep the field names and to omit default values, as the decoder expects.
With a configuration file the gateway can be off (etcd's issues 12093 and 18890), and its paths then answer 404 with plain text.
