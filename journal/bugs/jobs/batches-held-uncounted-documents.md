# Reindexes of large documents ended a node at each start (O11)

**Found by** an independent test of 0.4.0. Four reindexes of documents of 18 MB exhausted a heap of 512 MB, and again after the restart.

**Cause.** A store reserves memory only while it reads a document. A node then held up to 48 batches, whatever their size.

**Fix.** The response of a scan counts until it has been sent, and a batch counts all of its scans until it has been written, in half of `http.max_response_memory`.
Each reservation is capped, so a batch that runs alone always fits. A refused batch is repeated.

**Cost.** A refused batch reads its documents again.

**Test.** `JobScenarioTest.batchCountsItsDocumentsUntilTheyAreWritten`.
