# An unpaired surrogate split the state of a mixed cluster (UJ3)

**Found by** an independent test of the fix of F2. An alias had the routing `shop\ud83d` on upgraded nodes and `shop\ufffd` on nodes of 0.4.0, so 7 of 8 gets missed an acknowledged write.

**Cause.** The new string encoding applied in every format version, and the routing of an alias lacked the check that the routing of a write has.

**Fix.** Such a routing is a 400. Until finalization, the master also refuses every change of index metadata or templates with such a string. Writing U+FFFD instead was rejected, because it stores a name that the client did not send.

**Cost.** Until finalization, the master encodes each such change once more.

**Test.** `MetadataLimitsTest.refusesAnUnpairedSurrogateUntilFinalization`, `LiveReindexTest.refusesAnAliasRoutingWithAnUnpairedSurrogate`.
