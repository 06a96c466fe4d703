# A collapsed search refused the sort that the manual advises (TA11)

**Found by** an independent test of the REST API.

**How it showed.** `search_after` with the sort `[seller, id]` and a collapse on `seller` was a 400.

**Cause.** `SearchBodyParser.checkCollapsedPaging` required a single key.

**Fix.** Any sort that starts with the collapse field is accepted, and its page is composed as for a sort by score.

**Cost.** None.

**Test.** `ResultPageApiTest.continuesACollapsedSearchAfterItsFieldAndAUniqueKey`.
