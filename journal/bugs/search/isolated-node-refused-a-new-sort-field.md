# An isolated node answered 400 to a sort on a new field

**Found by** an independent check of client histories. A write to one shard added a field while the node of the other shard was isolated.
Until that node's state lease expired, a sort on the field through it got the final status 400.

**Cause.** Its own shard lacked the mapping, the other shard was unreachable, and the search reported the lowest status.

**Fix.** The refusal of an unmapped field ranks after every other failure. It is recognized by its reason, which earlier releases send too.
Ranking every 400 last would make a client repeat an invalid search for as long as a shard is red.
An independent test of the first version found two more such reasons, of a `_geo_distance` sort and of score functions.

**Cost.** A sort on a mistyped field is a 503 while a shard is unavailable.

**Test.** `SearchConsistencyTest.reportsAnUnavailableShardInsteadOfAFieldThatItsWriteMayHaveAdded`.
