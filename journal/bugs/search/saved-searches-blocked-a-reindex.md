# New refusals failed a reindex of saved searches, and a percolation of many listings (UA4)

**Found by** the tester of the analysis fixes, before a release.

**Cause.** A reindex validated each copy as a new saved search, so one that 0.4.0 had accepted with an unmapped field ended the job.
The listings of one percolation shared the query's limit of analysis steps, which 60 listings exceeded under `beider_morse`.

**Fix.** A copy can name an unmapped field, because a percolation now maps the listing's fields dynamically. Each listing has the steps of one write.

**Cost.** A copy is still refused if it names a metadata field, or if the destination's `dynamic` is off, because its answers would be wrong.

**Test.** `PercolatorTest.copiesASavedSearchWhoseFieldIsMappedLater` and `givesEachListingItsOwnLimitOfAnalysis`.
