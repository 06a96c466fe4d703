# Two reads omitted a new field of an acknowledged write (H5)

**Found by** an independent check of recorded histories.

**How it showed.** On a node that got the state late, `_termvectors` and a get with `realtime=false` and `stored_fields` returned the new version without the new field.

**Cause.** Both used the coordinator's mapping. The first did not set `needsMapping`, and `RefreshedReader` ignored it.

**Fix.** The get of `_termvectors` needs the mapping. `RefreshedReader` waits for the state with which the shard was searched. Delaying the write until every node has its mapping was rejected: a second write of the same field changes no mapping, and would not wait.

**Cost.** Such a read waits for a lagging state, for up to 5 s.

**Test.** `RefreshedReaderTest.returnsAMappingThatHasTheFieldsOfTheDocument` and `TermVectorSpecTest`.
