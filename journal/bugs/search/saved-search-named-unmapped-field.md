# A saved search on an unmapped or a metadata field was accepted (F7)

**Found by** the tester of the search features of 0.4.0. `city:bandung AND NOT status:sold`, with `status` unmapped, alerted the buyer to a sold listing.

**Cause.** `SavedQuery` had a list of query types with their fields, and saw none inside a query string, a script or `exists`.

**Fix.** The write compiles the query on a schema that records each lookup, and refuses every name that is not mapped. A new query type is covered without a change. Stored saved searches keep running.

**Cost.** `exists` on an unmapped field, and `ignore_unmapped`, are now a 400 in a saved search.

**Test.** `PercolatorTest.refusesEveryReferenceToAnUnmappedOrMetadataField`.
