# Bug 393: a standby keeps the keys that expired during an outage

Found in unreleased code. Active expiry stopped reading the names of keys that were five minutes
overdue, as a sign that the reads were too slow. Keys also become overdue while their shard is down.
After an outage of five minutes, the source had 60 keys and its standby 20,236. The standby served the
expired ones until its promotion, and the change feed had no line for them.

Names are now omitted only after the search itself has had a backlog for five minutes. The same run
ends with 60 keys on both sides.

A lasting backlog still leaves such keys. Letting a standby expire keys well before its position would
end that, but a slot that arrives or is loaded can be far behind the others, and one early deletion
loses a renewed key. That was not built.

Test: `Level5Test.ExpiryReadsEachNameEvenIfItStaysMinutesBehind`. [Bug 510](bug-510-expiry-omits-names-after-a-backlog.md)
later removed the omission.
