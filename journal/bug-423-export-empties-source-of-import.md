# Bug 423: an export empties the source of a running import

Found by an independent tester (model) of import, feed and export. The guard of bug 381 looked for
the importer's client name on the target. An importer without CLIENT SETNAME, one that followed a
replica, and one with `--scan` all passed. With `--scan`, both sides ended with 0 of 1,000,000 keys.

The export now asks the other side: it tracks which slots follow an import, from the snapshot and
the log, and refuses while any does. The archive is two seconds late in both directions, so the
export first passes a [log barrier](log-barrier.md): it sees an import that has just begun, and not
one that has just finished. It takes the target only then, because even its state key would be
imported. If the archive stands still, `--follow --replace` waits instead of deleting keys that no
export has loaded.

Comparing the import's source with the target's address was rejected, because a replica has another
one.

Cost: an export is refused during any import, also to another target. Its first write comes up to 3
s later. `--finish` during the first download says that no export has begun. Test:
`test_refuses_a_cluster_whose_importer_it_cannot_see`.
