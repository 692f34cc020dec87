# Bug 495: `import --scan` ignored function libraries

**Found by** an independent tester (model), cutover. Fixed.

**How it showed.** The import and its finish succeeded, and FCALL failed only after the cutover. A
followed FUNCTION LOAD was skipped too, if its client had selected a database that the URL left out.

**Cause.** Only the snapshot's reader looked for libraries, and the translator took FUNCTION for a
command of one database.

**Fix.** The importer's start and the finish read `number_of_libraries` from INFO. FUNCTION LOAD and
RESTORE stop the importer in every database. FUNCTION FLUSH and DELETE no longer do.

**Cost.** One more request to each primary in those two steps.

**Tests.** `test_scan_refuses_function_libraries` and
`test_function_library_of_an_excluded_database_stops_the_import`.
