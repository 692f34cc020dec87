# Bug 175: `copy-keys` missed another database on a second primary

Found by an independent tester (model), clients. Fixed.

**How it showed.** The source was a Valkey 9 cluster with `cluster-databases 2`. Keys in database 1 of a primary other than the URL's were left out, with exit code 0.

**Cause.** The check for other databases asked only the server in the URL. Its advice to select the database also fails for a cluster.

**Fix.** It asks every primary, and advises MOVE for a cluster.

**Test.** `test_other_databases_of_every_primary_are_reported`.

**Cost.** None.
