# A scripted delete returned the source of a later write (H6)

**Found by** an independent check of recorded histories.

**How it showed.** An update with `ctx.op = 'delete'` and `_source` had the next item's document in `get`.

**Cause.** `WriteDispatch.recordResult` took every success without a source for a retry, and sent a get.

**Fix.** A deletion, and a no-op without a document, answer `"found": false` without a read.

**Cost.** None.

**Test.** `ReturnedSourcesTest.returnsNoLaterDocumentForAScriptThatLeavesNone`.
