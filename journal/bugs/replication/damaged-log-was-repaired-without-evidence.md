# One start with a damaged WAL discarded intact operations for good

**Found by** an independent test of 0.4.0 (D3).

**How it showed.** A segment was absent during one start. With the segment back, 0 of 1,500 documents remained. One corrupt record also cost the 500 documents before it.

**Cause.** The replay forgot the entries before a gap, and the join with the commit forgot those after it. The copy then left the in-sync set and logged a `Repair` of its empty log, although the shard had no primary. The trimmer also released the entries of an unassigned damaged log.

**Fix.** The replay keeps the entries before each gap as a fragment, and the join restores the one that continues the commit. A log that is out of sync is repaired only with an active primary, and with entries after its gap only on the evidence of `FileRetention`, or by the operator's promotion. A record that becomes corrupt while the node runs also ends the log only there.

**Cost.** The copy still leaves the in-sync set, so the return of the segment needs `accept-data-loss`, which then loses nothing. A promotion across a gap drops the operations after it, because a patch there can depend on a lost one.

**Tests.** `DamagedLogTest`.
