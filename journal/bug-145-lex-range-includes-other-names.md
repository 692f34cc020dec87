# Bug 145: ZREMRANGEBYLEX removed members outside its range

Found by an independent tester (model), clients and commands. Fixed.

**How it showed.** With unequal scores, `ZREMRANGEBYLEX board [zzz +` removed 999 of 1,000 members, none of them in the range.

**Cause.** A name resolved to a rank among the members with the lowest score, but `+` to the end of the whole set.

**Fix.** After a minimum that is a name, `+` ends with the lowest score's members too. `- +` is still the whole set. So no
lexicographic command selects a name outside its range. As before, it may omit names with higher scores; Valkey leaves that unspecified.

**Rejected.** Filtering every member by name takes linear time, and the result is no range of ranks. An error for unequal scores would break
programs that run on Valkey.

**Test.** `ScriptTest.SortedSetRangeByNameExcludesOtherNamesIfScoresDiffer`.

**Cost.** A range from a name to `+` takes as many lookups as one between two names.

**Names that ascend with their scores.** `ZRANGE z [b [c BYLEX` returned nothing for `1 a 2 b 3 c`, where
Valkey returns b and c. A range that reaches the end of the lowest score now continues: a binary search over
the ranks finds its first name, and a scan checks each further one. A second binary search for the end would
be logarithmic, but on unordered names it brings this bug back. Sets with one score pay two lookups at their
edges. `ScriptTest.SortedSetRangeByNameIsCompleteIfScoresAscendWithNames` covers it.
