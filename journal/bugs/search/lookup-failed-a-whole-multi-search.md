# One failed lookup failed a whole multi-search

**Found by** an independent test, from reading the code.

**How it showed.** An `_msearch` was a 404 if one search had a terms lookup in a missing index, and a 400 if one had a `like` item without `_index`.

**Cause.** `DocumentLookups` kept one list of lookups for the request, threw the first failure, and did not know the index of each header line.

**Fix.** Each search has its own default index, lookups and failure. A looked-up value that its query refuses also fails only that search.

**Cost.** None.

**Test.** `MultiSearchLookupTest`.
