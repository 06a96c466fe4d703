# An `_mget` waited for each document of an unavailable shard

**Found by** a review of the [fix for rejections](rejected-multi-get-waited-for-each-document.md). In a simulation with both copies of a shard paused,
an `_mget` of 20 documents with `realtime=false` had not ended after 300 s.

**Cause.** It runs one search for each document, and each had its own timeout of 120 s.

**Fix.** After a 503 or 504, the shard's remaining documents get the same failure without a search. The other shards are still read.

**Cost.** A shard that returns during the request is not tried again. Several unavailable shards are still awaited one after another.

**Test.** `RefreshedReaderTest`.
