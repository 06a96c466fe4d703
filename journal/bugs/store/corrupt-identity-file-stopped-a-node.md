# One corrupt byte in `node` or `cluster/membership` made all shards of a node unusable

**Found by** an independent test of 0.4.0 (R9).

**How it showed.** The node exited at every start, and its sole copies were lost with it.

**Cause.** Each file was stored once. A corrupt `cluster/wal-history` made the disk count as old, and a read error in `cluster/applied`, `master/progress` or `wal/boots` also stopped the start.

**Fix.** The three files have a mirror, which each start writes again. The other three count as absent after a read error, as they did when corrupt.

**Cost.** Each start writes three more small files, with their fsyncs.

**Tests.** `MembershipFileTest.keepsTheEarlierPositionsIfOneFileIsCorruptAtEachStart` and `BadSectorTest`.
