# Bug 68: invalid configuration aborts node

Found by an independent tester (model), guards.

**How it shows.** A mistyped bracket in the configuration file and SIGHUP abort the node.

**Cause.** toml++ 3.3 asserts on some invalid input before it reports the error, and the release build keeps assertions.

**Fix.** `TOML_ASSERT` is defined as nothing. A file with over 5,000 dots is refused, because the library recurses without a limit for each part of a
dotted key.

**Rejected.** `NDEBUG` would turn these assertions into assumptions.

**Test.** `NodeConfigurationTest.NoTypoInTheFileEndsTheProcess` replaces each character of a file by each of 20 others. It aborted before.

**Cost.** None.
