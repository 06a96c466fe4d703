# A reindex depended on the order of a rerouted document's records

**Found by** an independent test of clients' procedures. A listing that changes its routing has records in two source shards, which can belong to one destination shard.

| how it showed | cause | fix |
|---|---|---|
| After `delete A v2`, `index B v3`, `delete B v4`, the destination accepted v3 again, so 13 of 89 sold listings returned. | The tombstone v4 met the live v1 of routing A, and was dropped. Then v2 deleted that. | The live document stores v4 as a version marker, which a copied delete inherits. So does a copied document that replaces the tombstone of another routing. |
| After `index B v2`, `delete A v3`, two slices copied 181 of 200 listings. | The first slice copied the tombstone v3, which refused the second slice's document. | A tombstone records the source shard of its delete, and refuses no copied document from another shard of that index. A client's delete still does. |

Deleting the live document by the higher version was rejected, because the second row shows that it can be live in the source.
A first fix of the second row compared routings instead of shards. An independent test showed that a reindex of an older index then undid deletes, and that `dest.routing` defeated it.

**Cost.** Such a document is written once more. Both fixes need format version 3.

**Test.** `ReroutedReindexTest`. With the comparison of routings restored, its cases of another index and of `dest.routing` fail.
