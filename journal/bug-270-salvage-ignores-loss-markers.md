# Bug 270: a salvage turned lost members into invented ones

Found by a developer (model), while reading for bug 125. Fixed.

**How it showed.** A shard had marked 99 fields of a hash as lost. `pinkv salvage` printed `Nothing up to that address is lost`. After the restore the hash
lacked those fields, and had 99 others that no client had written. Version 0.3.0 does the same. `recover-shard` uses the same code.

**Cause.** The salvage removed a field's 4-byte hash from the key of a loss marker, which has none, and ignored the marker when it did not decode. It then
took the fillers of the lost interval for members. No test salvaged a copy with a marker.

**Fix.** It decodes the whole key. A filler whose marker is unreadable is recognised by its key, which lacks the hash of its field, and is reported as a loss too.

**Test.** `SalvageScenario.ReportsTheMembersThatTheShardHadLostAndWritesNoFiller`.

**Cost.** One hash per salvaged member; not timed.
