# A saved `simple_query_string` on no mapped field filled the heap

**Found by** an independent tester of 0.5.0.

**How it showed.** One saved search of 3.8 MB kept a node with 512 MB in full collections for over two minutes.

**Cause.** A term on no mapped field is no leaf for the clause limit, but Lucene's parser builds boolean queries around it. Only a search consulted the heap guard while it compiled, through its cancellation.

**Fix.** Every compilation consults the heap guard at each clause and leaf. That covers alias filters, stored saved searches, and the other clauses that the limit does not count: unmapped ones, `zero_terms_query`, and the fields of an `exists` pattern. A new saved search can have 32,768 such terms. Counting them as leaves would have refused searches and saved searches that work in 0.4.0, and reservations would have added up over the candidates of a percolation.

**Cost.** Not measured: one lookup of a scoped value and one volatile read for each clause and leaf.

**Tests.** `SavedQueryMemoryTest.limitsTheUnmappedTermsOfANewOneOnly` and `stopsACompilationOnceTheHeapIsFull`.
