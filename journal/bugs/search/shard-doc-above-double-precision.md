# `_shard_doc` exceeded the precision of JavaScript

**Found by** an independent test of clients. The JavaScript client lost 4 of 3,000 hits of a point in time over 9,216 shards.

**Cause.** The value has the shard ordinal above 40 bits of the sequence number, so from ordinal 8,192 on it exceeds 2^53.

**Fix.** For a search of more shards, the coordinator gives the sequence number fewer bits in the values that clients see: 39 up
to 16,384 shards. It converts `search_after` back, so data nodes and messages are unchanged.

**Cost.** With 12,000 shards, the values are distinct for the first 5 * 10^11 operations of each shard.

**Test.** `ClientSortValuesTest`.
