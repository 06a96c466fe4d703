# A stalled witness stopped a sole master (C14)

**Found by** an independent test with two nodes. The disk of the data node stalled, and every write failed until the stall ended.

**Cause.** That node was the master's only witness. It answered reads, which need no fsync, so the master waited for its mark, also to commit its offline mark.

**Fix.** A witness that has stored nothing for 5 s counts as unreachable. After such a commit the limit is 0.5 s, until a client's change asks for a mark.
With 5 s for each commit, the failover took over 25 s, because it needs several.
The first version also gave up a witness that refused the mark, which let a copy of the master lead. `SoleMasterTest` caught that.

**Cost.** Metadata changes answer `"acknowledged": false` meanwhile, as with a frozen witness.

**Test.** `StalledMasterScenarioTest.soleMasterFailsOverFromItsOnlyWitnessWhenThatDiskStalls`.
