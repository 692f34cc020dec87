# Bug 67: bind name blocks loop

Found by an independent tester (model), external contracts.

**How it shows.** With a host name in `bind`, a slow name server deposes primaries.

**Cause.** `Listen` called `getaddrinfo` on the event loop whenever a copy opened.

**Fix.** `bind` and `metrics-bind` are resolved once, before the loops start.

**Test.** `test_bind_name_is_resolved_only_at_the_start`, which needs root.

**Cost.** A new address for the name takes a restart, as it already did for the seed port.
