# Salted section files

Section files of versions 1 and 2 had two faults. The checksums of records, blocks and indexes were valid in any file, so a lost write
could be told from other damage only by inference (bugs 4, 183, 186, 188, 189, 206 and 207). And a copy could not open without
every index and directory, of which most had one instance (bugs 36 and 39).

## Options

| Option | Result |
| --- | --- |
| More rules about the blocks beside an index | Built for bugs 4, 183 and 188. Each rule either closed more copies or left a longer lost write undetected. |
| A checksum of the indexes in the checkpoint | Built, because it protects existing files. It says nothing about records or blocks, and restores nothing. |
| A checksum for each 4 KiB | Reasoned: it cannot tell a current record beside a damaged one from an outdated record in the same 4 KiB |
| A table of all record checksums in the trailer | Reasoned: the receiver of a transfer would have to read each file again |
| Rebuilding a range index from its blocks | Reasoned: a bad sector takes the last blocks together with the index |
| **A salt in the directory, and a second instance of the indexes and the directory** | Outdated data fails its own checksum, so the repair needs no new rule. A transfer still copies sections unparsed. |

## Failed attempts

- The first layout gave the index copy and the directory's duplicate their own blocks. With segments of 128 KiB, a disk then held less than
  the two thirds of its capacity that `DiskSpaceScenario` requires. They now share their padding.
- Searching the duplicate with one read per block took 139 reads where `CorruptReadTest` allows 24. It now takes one, unless that fails.
- A salvage without any directory has no salt. Inferring it from adjacent records found nothing in a file with one key per slot, so
  the index block after a record confirms it too.

## Existing files

At first the scrubber rewrote each unsalted file that it visited; see [the conversion](format-conversion.md) for its successor. It did so if [it fits](bug-232-conversion-needs-16-gib.md), so a copy was converted within about one
`scrub-interval`. It uses the repair's rewrite, without its condition. Until then such a file keeps the old limits: it contains nothing that
would settle those cases. `tests/known_bugs/cases/damage_in_files_of_older_release.py` shows three of them.

## Cost

Not timed. A file grows by its indexes and its directory, rounded up to 4 KiB; a value segment with over 128 sections already had its
indexes twice. A tester's disk held 24% fewer tiny keys. All data is rewritten once after the upgrade, with a checkpoint for each file, and the next backup copies it again. Version 0.3
cannot read these files or a backup of them.
