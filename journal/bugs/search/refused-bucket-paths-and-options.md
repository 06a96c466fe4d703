# Some bucket paths and options were a 400, and a rescored top hit had the wrong explanation

**Found by** independent tests that compared responses with those of OpenSearch 3.5.

| symptom | cause | fix |
|---|---|---|
| `bucket_sort` under `range`, `date_range`, `geo_distance`, `filters` or `composite` was a 400 | The response named those buckets by their index in the list | A finished bucket keeps its original index as its key |
| The `keys` of `max_bucket` over ranges were in request order | Ranges were sorted only when they were printed | They are sorted before pipelines run |
| The paths `_key`, `a._bucket_count`, `a['key']>_count`, `std_upper` and `std_lower` were a 400 | They were not resolved | They are. The REST layer passes a `KeyFormatter`, because a path names a key as the response prints it |
| A distance as a geohash `precision`, `multi_value_mode: median` and `_index:prefix*` were a 400 | They were not parsed | They are. The thresholds of all 12 geohash lengths were compared with OpenSearch by bisection |
| The `_explanation` of a rescored top hit had the score before rescoring | It explained only the query | It includes the rescorer wherever that applies |

**Cost.** `median` is a new constant of format version 3, so it is a 400 until an upgrade is finalized.

**Tests.** The index `doc-paths` of `recorded-values.json`, in `RecordedRequestsTest` and `RecordedValuesDifferentialTest`.
