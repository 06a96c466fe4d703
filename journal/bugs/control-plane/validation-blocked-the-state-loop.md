# A change of many indices blocked the master's state loop

**Found by** a test of the largest accepted metadata requests on real processes. Failovers waited for them, and one exhausted the master's heap.

| cause | fix |
|---|---|
| Each index or template was merged and validated on the state loop. | For more than two, `BackgroundResults` does that on another thread. The next execution repeats it only for indices that have changed meanwhile, and after three rounds does so inline, so that a busy index cannot starve the request. |
| The limits of one analysis were counted again for each index. | The validator remembers the last analysis that passed. |
| The validator cached the schema of every index of the request. | It builds them without the cache. |
| Every node decoded and compared the same new fields for each index. | The entry holds a shared mapping once. Distinct mappings can change by 200,000 fields in one request. |

The figures are the longest wait of another request to the master, in single runs with a heap of 1.5 GB on a shared machine, while stack dumps were taken.

| request | before | after |
|---|---|---|
| 100,000 synonym rules for 500 indices | 19.9 s | 0.3 s |
| 900 fields for those indices | 7.8 s | 0.3 s |
| 50,000 fields for 19 indices | 16.3 s | 0.5 s |
| one setting for those 19 indices | out of memory | 0.6 s |
| 100,000 synonym rules for 998 templates | 24 s, in an earlier test | 0.3 s |

**Cost.** Such a request takes one more batch, and waits for earlier background work. Before an upgrade is finalized, an entry still repeats the fields.
The largest change of distinct mappings was not measured.

A code review found that a restore with changed settings still validated its indices on the state loop. It now does that once in the background.
A result for each index did not work there: each execution decodes the request again, so the indices were validated four times, and the last time inline.

**Tests.** `DeferredValidationTest`, `AnalysisLimitsTest.retainsNoSchemaOfAValidatedIndex` and `MetadataComponentTest.refusesOver200000ChangedFieldsOnlyInDistinctMappings`.
