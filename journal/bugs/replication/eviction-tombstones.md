# A second live reindex failed after routed edits

**Found by** an independent test of writes. A document had changed its routing, and so its destination shard, during a live reindex. The next live
reindex of that index deleted the document in its copy, and ended with unequal counts.

**Cause.** The tombstone that removed the document from its former shard stored the new routing. The next job sent it to the live document's shard.

**Fix.** The tombstone keeps the routing of the document that it removes. A scan omits tombstones whose routing belongs to another shard, which
covers those that release 0.2.0 has stored. There is no cost.

**Test.** `LiveReindexTest.copiesADestinationInWhichADocumentHasChangedItsShard`.
