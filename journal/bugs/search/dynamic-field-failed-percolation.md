# A listing's dynamic field failed the whole percolation (VA1)

**Found by** the tester of the second fixes. A saved search for `bike` on `attr.*` made the percolation of a listing with an unmapped numeric `attr.year` a 400.

**Cause.** Since 8d1ef1e7, saved searches are compiled for a schema with the listing's dynamic fields, for which they were never validated.

**Fix.** After a request error with that schema, `PercolateQuery.findMatches` runs the saved search with the index's schema.

**Cost.** That saved search is compiled twice (not measured) and ignores all dynamic fields, as in 0.4.0, so it can miss a match or an exclusion. Highlighting has no such fallback.

**Test.** `PercolatorTest.acceptsADynamicFieldThatCannotParseTheSavedText`. `searchesADynamicTextFieldBesideADynamicNumericField` is expected to fail.
