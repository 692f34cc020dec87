# Bug 535: `COPY ... DB 0` ended an import of database 0

**Found by** an independent tester (model), clients and connectors. Fixed.

**How it showed.** The importer exited with "pinkv has only one database".

**Cause.** The translator looked for the keyword, and not at its operand.

**Fix.** It drops an option that names the current database, and skips a COPY into a database that the
URL leaves out. MOVE and SWAPDB had the same mistake, and are skipped between two such databases.

**Cost.** None.

**Tests.** `CommandTranslatorTest.OnlyWritesAcrossTheImportedDatabaseAreRefused` and
`test_unusual_commands_with_a_defined_result_are_followed`.
