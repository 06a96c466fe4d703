# A get omitted a stored field that its document had added

**Found by** an independent test of the core. Through a node whose cluster state lagged by 300 ms, a get with `stored_fields` returned the new version of a
document without the field that this version had added to the mapping, in 10 of 10 attempts.

**Cause.** The coordinator extracted stored fields with the mapping that it had when the get started.

**Fix.** A get with `stored_fields` compares the document's mapping version with the coordinator's, and is repeated until the coordinator has that version.

**Cost.** Such a get waits for the lagging state, within its timeout. Other gets do not.

**Test.** `IndexReplacementTest.waitsForTheMappingOfADocumentOnlyIfTheReadNeedsIt`.
