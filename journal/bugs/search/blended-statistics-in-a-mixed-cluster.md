# Fuzzy scores under `dfs_query_then_fetch` changed during a rolling upgrade

**Found by** a comparison of scores before, during and after an upgrade from 0.2.0. With one of two nodes upgraded, 54 of 150 queries with one clause
had other scores than on either release alone; now none has.

**Cause.** An [earlier fix](blended-global-statistics.md) stored a term's own frequency under the key from which 0.2.0 reads the blended one.

**Fix.** That key holds the largest frequency again, and the other entries hold differences, which 0.2.0 sums and passes on without reading them.

**Cost.** One more entry for each blended term. A shard on 0.2.0 still has one frequency for a term of several clauses.

**Test.** `ScoreStatisticsTest`.
