# A swap undid an acknowledged mapping change

**How it showed.** A field was mapped as a keyword through the alias during a live reindex. After the swap it was a text field, and its term query fell from 1 hit to 0.

**Cause.** The change applied to the old index only.

**Fix.** The master refuses an explicit change of the source's mapping, analysis or default fields with a 409. Applying it to both indices was rejected, because their definitions differ on purpose.
The refusal lasts while the replaced index has its write block, because a node can resolve the alias just before the swap. A request that changes nothing, and a document's new field, still succeed.

**Test.** `LiveReindexTest.refusesOnlyTheExplicitChangesThatTheSwapWouldUndo`.
