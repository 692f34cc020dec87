# Bug 144: `copy-keys` skipped other databases and exited with 0

Found by an independent tester (model), clients and commands. Fixed.

**How it showed.** "copied 1 keys; 0 failed", with 100 keys left in database 1 of the source.

**Cause.** The tool connected to one database and never read `INFO keyspace`.

**Fix.** `count_other_databases` names each other database and counts its keys as failed, unless the source URL selects a database.
It was written from a lead, before the tester confirmed the bug on 0.3.0.

**Test.** `test_keys_of_another_database_are_reported_until_one_is_selected`.

**Cost.** To copy only database 0 of such a source with exit code 0, the URL must end with `/0`.
