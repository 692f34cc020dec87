# Bug 364: four ways in which a client's cache stayed stale

Found by reading the code of [client tracking](client-tracking.md). Fixed. No release has them. Each
has a test in `tests/cluster/test_client_tracking.py`, which timed out without its fix.

| Case | Cause | Fix |
| --- | --- | --- |
| HINCRBY of a text field, in a hash with a due field | Opening the hash removed that field. The observer returned at the user error, but the transaction committed the removal, which had no invalidation and no `hexpired`. | A user error no longer skips them |
| A script whose `pcall` of GET met `WRONGTYPE` | The same return, so the key was not tracked | The same. Valkey tracks such a read too. |
| The port's first tracking client reads a key that a running script then writes as an undeclared one | The script had looked for an observer once, at its start | It always has one, which tests the flag at each command |
| With NOLOOP, a client writes a hash that another client's uncommitted write has changed | The own write removed the reader as it executed, so the earlier write found nobody at its commit. A refused own write had the same effect. | The reader stays until the commit, with a mark that exempts it from its own write only |
