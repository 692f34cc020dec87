# Bug 463: a resumed repair and a migration's import wait for each other's space

Found by an independent tester (model), syncs. Open; no fix has been attempted.

**How it shows.** A repair's receiver restarts after slots have migrated into the shard. Its disk
holds the data, but not the migrated part twice. The repair is unfinished after 45 s, with 110 of
150 MiB free and no cause in `status`.

**Suspected cause,** from reading. The sync reserves space for slot groups that include the imported
slots. The log needs the import's files as well, and is refused that space. The groups wait for the
log, so they never release their reservation.

**Proposed fix.** At that refusal, dropping the reservation and the uninstalled groups beyond the
import.

**Tempting, but wrong** (reasoned). A higher priority for the import is not enough, because
downloaded groups hold space too.

**Test.** `tests/known_bugs/cases/sync_and_import_wait_for_each_other.py`, an expected failure that
may miss, because it depends on timing or load.
