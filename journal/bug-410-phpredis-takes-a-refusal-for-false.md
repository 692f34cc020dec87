# Bug 410: phpredis took a refusal for `false`

**Found by** an independent tester (model), stock clients.

**How it showed.** In an overload, Laravel's `push()` returned for 11 to 13 jobs that were never stored,
and `get()` reported existing carts as absent. Every other `TRYAGAIN` had the same effect.

**Cause.** phpredis' cluster client returns `false` for an error reply. By its source, it throws only
for an error that starts with `CLUSTERDOWN`, for a redirect that is malformed, endless or inside MULTI,
and for a broken connection. It sends no CLIENT SETINFO, nor anything else before its first request.

**Fix.** A connection that *may* be phpredis gets `CLUSTERDOWN-TRYAGAIN` or
`CLUSTERDOWN-TRYAGAINLATER`, followed by the usual cause. phpredis compares only the start of the code.
redis-py compares all of it, so it does not repeat a pipeline
([bug 9](bug-009-clusterdown-repeats-pipeline.md)). A connection is ruled out by a library name, a client
name, RESP3, a lower-case first command, or two requests at once, except for
[its check of a persistent connection](bug-546-persistent-phpredis-is-not-recognized.md). The prefix is added when the reply is
sent, after its hold, so a pipeline that arrives in parts gets one code throughout.

| Rejected (reasoned) | Why |
| --- | --- |
| `CLUSTERDOWN` itself | redis-py 4 does not identify itself either, and its pipeline may have one request for the shard. That is bug 9. |
| `MOVED` to the same port | It keeps the retries of redis-py 4, but hides the cause, ties up a PHP process for its whole timeout, and makes a client without a limit on redirects wait out an outage. |
| Closing the connection | The write's outcome becomes unknown, and redis-py 4 repeats the pipeline. |
| Never refusing such a client | Serial clients are the ones whose overload collapses a shard. |
| Recognizing hosts by phpredis' lone CLUSTER SLOTS | It goes to another node, perhaps days earlier. Each miss is a silent loss again. |
| A setting, or a wrapper class | The default would still lose jobs. |

Bugs [518](bug-518-phpredis-ignores-a-failed-watch.md) and
[520](bug-520-phpredis-stays-inside-multi.md) use the same detection.

**Cost.** A change of protocol for clients that do not identify themselves and never pipeline. redis-py 4
reports such a refusal instead of retrying it, unless it has a `client_name`. A program that compares
error codes must accept the prefix, or send CLIENT SETINFO or SETNAME. pinkv's own tools remove the
prefix. Each batch and each send tests one flag.

**Tests.** `PhpredisRefusalTest`, `test_phpredis.py`, and `test_no_job_is_lost_in_an_overload[laravel]`.
