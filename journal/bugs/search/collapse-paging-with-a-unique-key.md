# A collapsed search refused the sort that the manual advises (TA11)

**Found by** an independent test of the REST API.

**How it showed.** `search_after` with the sort `[seller, id]` and a collapse on `seller` was a 400.

**Cause.** `SearchBodyParser.checkCollapsedPaging` required a single key.

**Fix.** The first fix accepted any sort that starts with the collapse field. It was undone, because the conformance suite requires the 400 that OpenSearch returns. The manual was wrong: it now says that the collapse field must be the only key. A `cursor` pages such a sort.

**Cost.** None.

**Test.** `ResultPageApiTest.refusesACollapsedSearchAfterItsFieldAndAFurtherKey`.
