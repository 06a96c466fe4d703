# Accepted requests committed a state that exhausted the heap

**Found by** independent tests of the control plane, of jobs and of limits. A synonym list of 767 KB for 120 indices ended two
masters, and again after each restart. So did an alias filter for 120 indices, 17 large templates, 23 jobs with large queries, and
9 failed jobs whose reasons quoted large fields.

**Cause.** Nothing bounded an entry or the state. Each `PutIndex` encoded its own copy of a value, and each copy was decoded into
its own tree, twice on a master. Jobs were bounded by count alone.

**Fix.** The codec of the state writes each large JSON value and each mapping once in a request, an entry or a snapshot, and
`JsonInterner` gives equal values one tree in a process, also when it reads an older log or a repository. This sits in the codec,
so it covers settings, filters and mapping parameters alike. `MetadataLimits` bounds a request, its entry and the estimated heap
of all metadata, and discards the changes of a request that exceeds a bound. It refuses only growth, and never a restore. The
limit is absolute, because the master does not know the other nodes' heaps. Jobs have their own bounds, so that they cannot block
a new field.

**Cost.** A new encoding in format version 3. Before an upgrade is finalized, values are still repeated in entries, so the list
for 120 indices is refused there. Each client's request is encoded and decoded twice more. Within one request of the limit, each
also measures the whole metadata. On three nodes with heaps of 512 MB, a list of 1 MB for 120 indices was acknowledged in 1.9 s,
and survived a snapshot, a restore and a restart (one run).

Indices that differed in one other analyzer still compiled the list once each, which blocked the master for 75 s and ended a node.
`SynonymStages` now shares the compiled filter. Validation still runs on the state loop.

**Tests.** `MetadataLimitsTest`, `SynonymStagesTest` and `JobSummaryTest`.
