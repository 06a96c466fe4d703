# A reindex with external versions overwrote newer edits

**Found by** a code review. An index was copied, clients edited and deleted documents of the copy without versions, and a second reindex with
`"version_type": "external"` undid all of that. OpenSearch documents that this type updates only documents with an older version in the destination.

**Cause.** A document without an external version accepted any external version. That rule lets a feed take over a document, but it also applied to copies.

**Fix.** A reindex compares the `_version` of both documents if the destination's has no external version. Clients' writes keep their rule. The expected
results are from OpenSearch's documentation, and were not run against it.

**Cost.** As in OpenSearch, unchanged documents are version conflicts of the second reindex, which therefore needs `"conflicts": "proceed"`.

**Test.** `ReindexVersionTest.keepsUnversionedEditsOfTheDestinationThatHaveAHigherVersion`.
