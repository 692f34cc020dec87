# Bug 386: a standby of a standby has wrong keys

Found by comparing three chained clusters, in unreleased code. A standby fills each new collection
under a temporary name. If it writes an archive, those names are in its log, and the next standby
chose the same ones for its own fills. It deleted or mixed collections. Most collisions failed a
command, which loaded the slot again and so hid them, but a hash also ended as an empty string for good.

The name now has the id of the followed archive.

Test: `test_follows_the_archive_of_another_standby`.
