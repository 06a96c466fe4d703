# A waiting write followed an alias that had got a filter

**Found by** an independent review of authorization, and confirmed by a test of the coordinator.

**Cause.** A write is authorized when it starts, but resolves its name after waiting for memory, an index or an alias change, and again after a swap.
A credential that the new filter confines could therefore update and read an excluded document.

**Fix.** An item whose name has become a filtered alias since then is not sent, and gets a 503. The client's next request is authorized on the new state.
An alias that already had a filter is followed, because a live reindex moves such aliases and must fail no edit.

**Cost.** A client with every role gets that 503 too.

**Test.** `DocumentCoordinatorTest.refusesAWaitingWriteWhoseAliasGetsAFilter`.

Release 0.4.0 changed this design; see [write-executed-in-a-former-index](../replication/write-executed-in-a-former-index.md).
