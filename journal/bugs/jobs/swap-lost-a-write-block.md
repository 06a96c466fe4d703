# The swap of a live reindex lost an acknowledged write block (O3)

**Found by** an independent test of 0.4.0. `PUT /listings/_block/write` was acknowledged, and the alias took writes.

**Cause.** The receiving node resolved the alias to the old index, and the master applied the block after the swap had copied the blocks.

**Fix.** A change of settings carries the state version in which it was resolved. The master refuses it with a 409 if a swap has replaced one of its indices since.

**Cost.** The check begins when the upgrade to format version 5 is finalized.

**Test.** `SwapScenarioTest.refusesABlockThatResolvedTheAliasBeforeTheSwap`.
