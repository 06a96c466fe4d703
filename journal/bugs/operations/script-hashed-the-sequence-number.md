# A script's `randomScore` revealed sequence numbers to a confined credential

**Found by** an independent test of the fix of S15. `randomScore(1, '_seq_no')` gave an unkeyed hash, from which the tester decoded the number of excluded documents.

**Cause.** `TermDisclosure` inspects the parsed request, but a script computes the field's name while it runs.

**Fix.** The compiler of a confined search refuses that field in `ScoreFunctions.compileRandom`, with a 403. `doc['_seq_no']` is unsupported for all clients. The alias's own filter is exempt.
The same tester found that `_doc` in `promote.sort` is an undocumented 403. It is documented now, like the other nested sorts.

**Cost.** A confined search compiles its alias filter with a separate compiler. A data node that still runs 0.4.0 has no such check.

**Test.** `ConfinedCredentialTest.readsNoSequenceNumberButPagesInAnyWay`.
