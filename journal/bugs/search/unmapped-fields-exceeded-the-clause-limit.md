# The unmapped fields of a listing made a valid saved search fail the percolation

**Found by** an independent test of [dynamic fields in a percolation](percolation-ignored-unmapped-fields.md). A saved search of 20 words without `fields` and a listing with 26 unmapped strings were a 400 for all buyers. Release 0.4.0 ignored those fields.

**Cause.** The write had checked the clause limit only on the mapped fields.

**Fix.** With unmapped fields, a saved search can have 32 times as many clauses. Ignoring the fields at the limit was rejected, because a negation would then match a listing that it excludes.

**Cost.** Such a saved search compiles up to 32,768 clauses, and is still a 400 beyond that; not measured.

**Test.** `PercolatorTest.matchesAListingWhoseUnmappedFieldsMultiplyTheClausesBeyondTheLimit`.
