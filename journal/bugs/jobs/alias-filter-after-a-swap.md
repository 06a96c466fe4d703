# A swap broke the filter of an alias

**Found by** an independent test of [moving all aliases](aliases-after-a-swap.md). After a live reindex that changed the type of a field, every search of an alias that filters on it was a 400.

**Cause.** Nothing compiled the filters against the destination's mapping.

**Fix.** The master does so when the job starts, and again at the swap, because aliases and mappings can change meanwhile. A filter that the source refuses too does not prevent the swap.

**Cost.** Each filter is compiled twice on the master's state loop.

**Test.** `LiveReindexTest.refusesASwapThatWouldBreakTheFilterOfAnAlias`.
