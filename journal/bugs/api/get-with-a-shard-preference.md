# A get with a `_shards:` preference answered a false 404 (H12)

**Found by** an independent check of recorded histories.

**How it showed.** With `realtime=false` and the number of another shard, an existing document was not found.

**Cause.** `RefreshedReader` searched the intersection of the routing and the preference, which was empty.

**Fix.** A get ignores the list of shards, as a realtime get does.

**Cost.** None.

**Test.** `RefreshedReaderTest.findsADocumentWhoseShardThePreferenceOmits`.
