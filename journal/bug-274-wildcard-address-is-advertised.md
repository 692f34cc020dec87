# Bug 274: a node advertised a wildcard address

Found by a developer (model), from a lead. Fixed.

**How it showed.** `pinkv node --bind ::0 --check` succeeded and printed `advertise = '::0'`.

**Cause.** Only the spellings `0.0.0.0` and `::` counted as wildcards.

**Fix.** Any host that consists of zeros, dots and colons does.

**Test.** `NodeConfigurationTest.AnErrorNamesTheSettingAndItsOrigin` failed before.

**Cost.** Such a node now needs `advertise`.

**Second fix.** An independent tester (model), repair and recovery, found that `::ffff:0.0.0.0`, `0x0` and `::%lo` passed the comparison of characters. The C library now parses the address.
With the old comparison the same test fails, and `--check` accepts each of the three.
