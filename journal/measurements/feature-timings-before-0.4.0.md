# Feature timings of release 0.3.0, and of the first scripts and result pages

This page compares the latency of 170 API features with OpenSearch 3.5, on 1 million listings and one request at a time.
A ratio is OpenSearch's median latency divided by Wulan Search's. The goal of at least 2 for every feature, and 5 for the median,
is not met. The summary takes each feature's median ratio over the runs.

| area | features | median ratio | under 2 | under 1 |
|---|---|---|---|---|
| Full text | 19 | 3.0 | 0 | 0 |
| Exact values and patterns | 19 | 2.5 | 3 | 0 |
| Compound, geo and scoring | 16 | 2.6 | 3 | 0 |
| Sorting, paging and hits | 31 | 3.4 | 1 | 0 |
| Bucket aggregations | 35 | 3.0 | 6 | 0 |
| Metric and pipeline aggregations | 16 | 2.5 | 1 | 0 |
| Documents | 15 | 1.9 | 8 | 0 |
| Indices and cluster | 19 | 3.8 | 8 | 3 |
| **all** | 170 | 2.8 | 30 | 3 |

The features under 2 are of these kinds:

- Requests whose time is mostly the network and the wake-ups of threads, such as a get, `_cluster/health` or a search with
  few matches.
- `terms` aggregations that need a second round to be [exact](../../docs/reference/queries.md#aggregations). OpenSearch's one round is an estimate.
- Requests that read every match or many terms, such as geo filters on segments that are not sorted by location, patterns,
  and a `date_histogram` under a range on the same field, which OpenSearch counts from its index.
- Writes by query and `_reindex` of a few hundred documents.

## Method

    bin/wulan bench features --urls http://127.0.0.1:9200 --peer-urls http://127.0.0.1:9250

The command deletes and loads the index `bench-features` on both clusters, warms both up for 10 minutes, and measures for 4.
`--phase RUN` reuses the index, `--only REGEX` selects features, and `--peer-urls` is optional. The requests are in
`bench/src/main/resources/wulan/bench/feature/features.txt`.

| subject | how |
|---|---|
| data | 4 shards without replicas. Each listing has analyzed text, nested attributes, a point and an address. There are 30,000 words and 300,000 model codes with Zipf frequencies, 100,000 sellers, 528 districts and 192 subcategories |
| requests | Each round takes its words, bounds and IDs from another random listing, and goes to both clusters in alternating order. Searches have `request_cache=false`. Most aggregations run over 330,000 to 670,000 matches |
| order | The features take turns of 20 ms, so processor caches are cold. The features that write run afterwards, on another index |
| answers | Three further rounds of each feature must give the same response on both clusters. Hits that tie may differ, estimates have a tolerance, and OpenSearch is asked for exact `terms`. Where the systems differ by design, as in `random_score` and `slice`, the hits are not compared |

## How far to trust it

Each cluster had 2 nodes with 1 GB of heap each and default settings. Both clusters and the client were pinned to the same 4 cores
of an AMD EPYC machine, which other work overloaded. **The milliseconds are therefore several times those of an idle machine,**
and only the ratios are meaningful.

There were four consecutive runs, of 110 to 170 s for the reads, with median ratios of 2.3, 2.7, 2.9 and 2.9. The first was the noisiest,
and ended before its last seven features. A typical feature had 16 rounds in it and 48 in the last, and the writes had as few as 3.
Wulan Search had been warmed up for 3 minutes before the first run, and OpenSearch for about 20. The third run compared the answers, and none differed.

## Results

The latencies are medians in milliseconds, from the last run.

### Full text

| feature | Wulan Search | OpenSearch | ratio in each run |
|---|---|---|---|
| match, 1 word | 2.10 | 5.71 | 1.6, 2.6, 2.5, 2.7 |
| match, 3 words | 2.09 | 7.31 | 3.0, 3.0, 3.2, 3.5 |
| match, all words | 1.78 | 5.35 | 3.0, 2.9, 3.1, 3.0 |
| match, minimum_should_match | 2.35 | 7.68 | 2.9, 2.7, 3.4, 3.3 |
| match on edge n-grams | 1.90 | 5.50 | 2.6, 2.7, 3.0, 2.9 |
| match with fuzziness | 11.53 | 30.61 | 1.8, 2.2, 2.4, 2.7 |
| match with filters | 2.39 | 9.63 | 3.4, 3.3, 3.9, 4.0 |
| match_phrase | 1.71 | 5.27 | 3.4, 3.6, 2.9, 3.1 |
| match_phrase, long text | 1.72 | 4.88 | 2.6, 3.6, 3.2, 2.8 |
| match_phrase with slop | 1.94 | 5.43 | 2.1, 2.7, 2.9, 2.8 |
| match_phrase_prefix | 2.54 | 8.92 | 2.1, 3.0, 3.2, 3.5 |
| match_bool_prefix | 3.11 | 9.01 | 2.8, 3.0, 3.0, 2.9 |
| multi_match, best_fields | 2.25 | 10.33 | 3.5, 4.1, 3.7, 4.6 |
| multi_match, most_fields | 2.37 | 8.79 | 3.3, 3.3, 3.9, 3.7 |
| multi_match, phrase | 2.29 | 6.01 | 2.3, 2.6, 2.7, 2.6 |
| multi_match, cross_fields | 2.16 | 6.72 | 2.8, 2.8, 3.3, 3.1 |
| query_string | 2.62 | 7.03 | 1.7, 2.3, 2.4, 2.7 |
| simple_query_string | 3.73 | 9.88 | 1.1, 2.1, 2.0, 2.7 |
| more_like_this | 3.47 | 11.18 | 3.0, 3.1, 3.3, 3.2 |

### Exact values and patterns

| feature | Wulan Search | OpenSearch | ratio in each run |
|---|---|---|---|
| match_all | 1.92 | 4.95 | 1.8, 2.7, 2.4, 2.6 |
| term on a unique field | 1.24 | 3.47 | 2.9, 2.8, 2.9, 2.8 |
| term on a seller | 1.60 | 4.58 | 2.6, 2.8, 3.0, 2.9 |
| term on a multi-valued field | 2.28 | 5.40 | 1.7, 2.3, 2.5, 2.4 |
| terms, 1,000 sellers | 3.88 | 18.40 | 2.2, 3.4, 3.0, 4.7 |
| terms lookup | 2.76 | 6.39 | 1.7, 2.0, 2.2, 2.3 |
| ids, 100 | 2.53 | 6.77 | 1.5, 2.4, 2.5, 2.7 |
| range of numbers | 2.10 | 5.98 | 1.7, 2.9, 2.7, 2.9 |
| range of dates | 1.97 | 5.60 | 1.9, 2.9, 2.7, 2.9 |
| range of keywords | 2.36 | 25.74 | 4.6, 6.9, 10.3, 10.9 |
| CIDR block | 2.48 | 5.34 | 1.2, 2.1, 2.2, 2.2 |
| exists | 2.96 | 7.86 | 2.3, 2.1, 2.4, 2.7 |
| prefix | 2.38 | 6.69 | 1.7, 1.9, 2.6, 2.8 |
| prefix on a keyword | 2.03 | 5.46 | 2.2, 2.4, 2.6, 2.7 |
| wildcard | 3.80 | 7.26 | 1.3, 2.0, 1.9, 1.9 |
| wildcard, leading star on a keyword | 19.01 | 86.51 | 3.2, 3.9, 4.2, 4.6 |
| regexp | 3.33 | 7.16 | 1.8, 2.0, 1.9, 2.1 |
| regexp on a keyword | 5.49 | 10.23 | 1.2, 1.4, 1.7, 1.9 |
| fuzzy | 6.98 | 19.42 | 2.5, 1.8, 2.3, 2.8 |

### Compound, geo and scoring

| feature | Wulan Search | OpenSearch | ratio in each run |
|---|---|---|---|
| bool with must_not and should | 2.83 | 8.80 | 2.9, 2.9, 2.8, 3.1 |
| constant_score | 2.40 | 7.57 | 2.7, 2.7, 3.3, 3.1 |
| dis_max | 2.63 | 10.11 | 2.8, 3.6, 3.7, 3.8 |
| boosting | 2.65 | 9.13 | 3.3, 3.0, 3.6, 3.4 |
| nested | 3.12 | 6.31 | 1.6, 2.1, 2.1, 2.0 |
| nested with inner_hits | 3.57 | 8.17 | 1.6, 2.3, 2.2, 2.3 |
| geo_distance | 3.57 | 9.35 | 1.7, 2.1, 2.3, 2.6 |
| geo_bounding_box | 3.62 | 7.52 | 1.5, 1.8, 1.9, 2.1 |
| geo_polygon | 4.92 | 9.44 | 1.0, 1.8, 1.7, 1.9 |
| distance_feature, date | 3.19 | 10.21 | 2.0, 2.8, 3.4, 3.2 |
| distance_feature, point | 3.24 | 11.46 | 2.5, 3.4, 3.3, 3.5 |
| function_score, date decay | 3.20 | 11.49 | 3.3, 3.8, 4.1, 3.6 |
| function_score, date decay of a filter | 5.60 | 12.28 | 2.0, 2.2, 2.6, 2.2 |
| function_score, distance decay | 3.91 | 13.20 | 2.1, 3.2, 3.6, 3.4 |
| function_score, factor and weight | 5.01 | 10.22 | 2.4, 2.2, 2.4, 2.0 |
| function_score, random_score | 9.80 | 23.35 | 1.7, 1.6, 2.1, 2.4 |

### Sorting, paging and hits

| feature | Wulan Search | OpenSearch | ratio in each run |
|---|---|---|---|
| sort by date | 1.78 | 9.99 | 4.7, 6.0, 6.2, 5.6 |
| sort by price, no filter | 1.67 | 7.41 | 3.7, 5.2, 5.0, 4.4 |
| sort by two fields | 2.43 | 9.86 | 3.8, 3.8, 4.7, 4.1 |
| sort by keyword | 3.57 | 12.28 | 2.4, 2.7, 3.5, 3.4 |
| sort by keyword, no filter | 1.96 | 9.04 | 3.5, 4.5, 4.3, 4.6 |
| sort by distance | 2.01 | 11.43 | 3.9, 4.5, 4.6, 5.7 |
| sort with track_scores | 3.43 | 11.17 | 2.8, 3.3, 3.4, 3.3 |
| search_after | 1.86 | 9.26 | 3.8, 4.9, 4.6, 5.0 |
| from 9,000 | 16.88 | 44.27 | 1.8, 1.9, 2.1, 2.6 |
| size 1,000 | 8.47 | 35.42 | 2.9, 3.5, 4.2, 4.2 |
| track_total_hits | 2.20 | 7.77 | 3.2, 3.6, 3.3, 3.5 |
| min_score | 2.71 | 6.88 | 2.1, 2.3, 3.1, 2.5 |
| terminate_after | 2.63 | 5.71 | 2.1, 2.0, 2.2, 2.2 |
| post_filter | 2.58 | 9.49 | 3.2, 3.8, 3.5, 3.7 |
| collapse by seller | 2.40 | 9.77 | 2.6, 4.1, 3.9, 4.1 |
| collapse by city | 2.18 | 11.21 | 3.7, 4.5, 4.4, 5.1 |
| collapse with inner_hits | 5.51 | 29.07 | 5.5, 5.7, 5.7, 5.3 |
| rescore | 4.24 | 13.46 | 2.4, 2.6, 2.9, 3.2 |
| \_source filter and fields | 3.56 | 11.81 | 2.3, 3.5, 3.0, 3.3 |
| named queries | 2.60 | 7.38 | 2.2, 2.7, 2.8, 2.8 |
| explain | 4.37 | 8.36 | 1.4, 1.5, 2.0, 1.9 |
| indices_boost | 2.61 | 7.40 | 2.4, 2.3, 2.6, 2.8 |
| highlight, unified | 4.88 | 12.35 | 1.5, 2.0, 2.3, 2.5 |
| highlight, plain | 4.18 | 11.94 | 1.4, 1.9, 2.9, 2.9 |
| highlight, fvh | 4.12 | 12.23 | 1.6, 2.1, 2.7, 3.0 |
| dfs_query_then_fetch | 3.66 | 9.84 | 2.5, 2.4, 2.6, 2.7 |
| \_count | 1.80 | 6.59 | 3.1, 3.4, 3.7, 3.7 |
| \_msearch, 3 searches | 2.72 | 13.89 | 3.5, 4.7, 4.7, 5.1 |
| scroll, 3 pages of 1,000 | 31.70 | 92.27 | 2.3, 2.4, 2.7, 2.9 |
| sliced scroll, 2 pages of 100 | 10.63 | 83.30 | 3.4, 4.8, 7.2, 7.8 |
| point in time: open, search, close | 4.37 | 17.15 | 2.4, 3.6, 3.7, 3.9 |

### Bucket aggregations

| feature | Wulan Search | OpenSearch | ratio in each run |
|---|---|---|---|
| 4 facets of a text search | 4.40 | 18.04 | 3.2, 2.9, 3.8, 4.1 |
| 4 facets of a category | 3.52 | 22.30 | 5.7, 6.6, 7.3, 6.3 |
| terms, 16 categories | 2.75 | 11.53 | 2.9, 3.7, 3.7, 4.2 |
| terms, 528 districts | 3.93 | 11.62 | 2.0, 2.5, 2.5, 3.0 |
| terms, multi-valued | 2.93 | 18.27 | 4.2, 5.1, 5.8, 6.2 |
| terms, numbers | 5.98 | 23.31 | 3.5, 3.2, 3.4, 3.9 |
| terms, 100,000 sellers | 5.90 | 44.20 | 4.9, 5.4, 6.3, 7.5 |
| terms, sellers of a search | 7.72 | 11.45 | 1.1, 1.6, 1.5, 1.5 |
| terms, 1,000 of the sellers | 38.08 | 66.75 | 1.4, 1.5, 1.8, 1.8 |
| terms, unique field | 13.68 | 38.80 | 2.4, 2.5, 2.9, 2.8 |
| terms with include | 9.45 | 39.09 | 2.8, 2.9, 3.5, 4.1 |
| terms by key | 4.67 | 62.39 | 9.1, 10.1, 10.5, 13.4 |
| terms, sellers by avg | 73.53 | 95.62 | 0.8, 0.9, 1.1, 1.3 |
| terms, sellers with terms | 18.97 | 55.25 | 1.8, 2.0, 2.4, 2.9 |
| terms, two levels with stats | 10.72 | 35.68 | 1.7, 2.4, 3.3, 3.3 |
| terms with top_hits | 4.62 | 20.53 | 3.5, 3.8, 4.0, 4.4 |
| terms with top_hits by score | 12.73 | 23.99 | 1.2, 1.4, 1.6, 1.9 |
| range | 3.48 | 19.46 | 4.1, 4.8, 4.9, 5.6 |
| range with avg | 9.13 | 27.71 | 2.5, 2.5, 2.9, 3.0 |
| date_range | 1.94 | 8.01 | 3.2, 4.5, 3.9, 4.1 |
| histogram | 4.43 | 15.65 | 2.0, 3.0, 3.2, 3.5 |
| date_histogram of a date range | 4.50 | 6.48 | 1.0, 1.4, 1.4, 1.4 |
| date_histogram with a time zone | 4.57 | 10.60 | 1.8, 2.2, 2.2, 2.3 |
| filter with terms | 2.85 | 10.24 | 2.1, 2.7, 2.9, 3.6 |
| filters | 3.43 | 22.17 | 5.1, 4.7, 5.4, 6.5 |
| global with terms | 2.31 | 23.43 | 8.6, 7.4, 8.8, 10.1 |
| missing | 2.53 | 9.76 | 3.0, 3.2, 3.5, 3.9 |
| nested terms | 3.90 | 13.20 | 2.9, 3.1, 3.6, 3.4 |
| reverse_nested | 2.87 | 9.59 | 2.3, 2.8, 3.3, 3.3 |
| composite of sellers | 9.26 | 35.09 | 3.2, 4.0, 4.0, 3.8 |
| composite of sellers, filtered | 4.81 | 12.81 | 1.7, 2.1, 1.8, 2.7 |
| composite of two sources with avg | 4.94 | 14.74 | 2.5, 2.3, 2.9, 3.0 |
| geo_distance ranges | 7.38 | 17.97 | 1.7, 2.3, 2.2, 2.4 |
| geohash_grid | 5.37 | 11.39 | 1.5, 2.1, 2.3, 2.1 |
| geotile_grid | 4.88 | 13.84 | 2.2, 2.3, 3.0, 2.8 |

### Metric and pipeline aggregations

| feature | Wulan Search | OpenSearch | ratio in each run |
|---|---|---|---|
| min | 2.41 | 9.57 | 3.5, 3.0, 3.8, 4.0 |
| sum | 3.94 | 10.56 | 1.9, 2.0, 2.3, 2.7 |
| avg | 3.91 | 10.15 | 1.6, 2.0, 2.5, 2.6 |
| stats | 4.18 | 12.04 | 2.5, 2.0, 2.4, 2.9 |
| extended_stats | 4.44 | 14.64 | 2.3, 2.7, 2.8, 3.3 |
| value_count | 2.36 | 8.76 | 3.2, 3.4, 3.4, 3.7 |
| cardinality of districts | 4.38 | 12.39 | 1.9, 2.4, 2.7, 2.8 |
| cardinality of sellers | 7.62 | 22.72 | 2.1, 2.5, 2.6, 3.0 |
| cardinality of a unique field | 9.78 | 27.15 | 1.9, 2.2, 2.4, 2.8 |
| cardinality of numbers | 6.34 | 14.93 | 1.8, 2.1, 2.1, 2.4 |
| percentiles | 3.42 | 9.70 | 2.7, 2.7, 3.0, 2.8 |
| percentile_ranks | 3.42 | 10.35 | 2.5, 3.0, 3.0, 3.0 |
| geo_bounds | 3.39 | 7.53 | 2.2, 2.1, 2.3, 2.2 |
| geo_centroid | 3.43 | 9.45 | 1.8, 2.5, 2.3, 2.8 |
| derivative and cumulative_sum | 7.22 | 12.85 | 1.4, 1.9, 1.9, 1.8 |
| bucket_sort and stats_bucket | 6.64 | 19.97 | 2.3, 3.0, 2.6, 3.0 |

### Documents

| feature | Wulan Search | OpenSearch | ratio in each run |
|---|---|---|---|
| get | 1.00 | 1.43 | 1.3, 1.3, 1.5, 1.4 |
| get \_source | 0.90 | 1.28 | 0.9, 1.1, 1.3, 1.4 |
| exists (HEAD) | 0.93 | 1.32 | 1.0, 1.3, 1.4, 1.4 |
| \_mget, 100 | 2.54 | 5.41 | 1.6, 2.3, 2.0, 2.1 |
| \_analyze | 0.70 | 1.20 | 1.2, 1.7, 1.6, 1.7 |
| index | 4.10 | 8.19 | 2.7, 2.3, 2.0, 2.0 |
| \_create | 3.53 | 10.96 | 1.9, 2.6, 2.2, 3.1 |
| index with refresh | 3.01 | 25.23 | 1.9, 6.4, 6.8, 8.4 |
| \_update | 3.53 | 10.13 | 6.2, 4.4, 2.2, 2.9 |
| delete | 2.25 | 4.78 | 2.7, 1.5, 2.1, 2.1 |
| \_bulk, 500 listings | 25.00 | 34.21 | 2.4, 2.1, 1.6, 1.4 |
| \_bulk, 500 updates | 21.74 | 68.42 | 1.8, 2.6, 2.5, 3.1 |
| \_update\_by\_query, 500 | 52.66 | 71.37 | 1.0, 1.2, 1.4, 1.4 |
| \_delete\_by\_query, 500 | 39.49 | 44.70 | 0.6, 1.0, 1.4, 1.1 |
| \_reindex, 500 | 61.54 | 82.18 | 0.9, 1.2, 1.2, 1.3 |

### Indices and cluster

| feature | Wulan Search | OpenSearch | ratio in each run |
|---|---|---|---|
| get the mapping | 0.31 | 0.59 | 1.2, 1.6, 1.8, 1.9 |
| get the settings | 0.28 | 0.38 | 1.4, 1.4, 1.5, 1.4 |
| \_stats | 1.83 | 2.15 | 0.8, 0.9, 1.1, 1.2 |
| \_cluster/health | 0.33 | 0.25 | 0.6, 0.8, 0.8, 0.7 |
| \_cluster/state | 0.28 | 0.23 | 0.8, 0.9, 0.8, 0.8 |
| allocation/explain | 2.43 | 1.43 | 0.4, 0.5, 0.6, 0.6 |
| \_cat/indices | 0.82 | 3.41 | 4.4, 3.8, 4.2, 4.2 |
| \_cat/shards | 0.74 | 2.90 | 4.6, 3.9, 4.2, 3.9 |
| \_nodes | 0.43 | 1.65 | 4.3, 2.8, 3.7, 3.8 |
| create an index | 12.09 | 175.90 | 8.8, 16.2, 16.5, 14.5 |
| delete an index | 10.04 | 81.72 | 6.7, 5.6, 8.3, 8.1 |
| close and open | 19.69 | 377.49 | 15.5, 17.0, 19.3, 19.2 |
| add a field | 8.81 | 39.09 | none, 4.4, 4.0, 4.4 |
| change a setting | 9.24 | 44.04 | none, 4.9, 5.9, 4.8 |
| add and remove an alias | 19.37 | 48.63 | none, 3.0, 3.1, 2.5 |
| put and delete a template | 12.35 | 82.84 | none, 4.4, 4.1, 6.7 |
| \_refresh | 1.51 | 26.33 | none, 16.9, 12.0, 17.4 |
| \_flush | 135.53 | 164.36 | none, 1.7, 0.8, 1.2 |
| \_forcemerge, 2,000 listings | 144.18 | 173.28 | none, 1.5, 1.1, 1.2 |

## Scripts, suggesters and term vectors

These features are not in the summary above. They had one run of 40 s on 1 million listings, and one of 30 s on 10,000. Each cluster
was one node, and both shared 4 cores of the overloaded machine with the client. No answer differed.

| feature | Wulan Search, 1 million | OpenSearch, 1 million | ratio, 1 million | ratio, 10,000 |
|---|---|---|---|---|
| script_score query | 4.13 | 9.23 | 2.2 | 2.2 |
| the same by field_value_factor | 4.54 | 8.16 | 1.8 | 2.2 |
| script_score function on all listings | 38.24 | 54.82 | 1.4 | 1.5 |
| the same on all by field_value_factor | 36.83 | 41.32 | 1.1 | 1.3 |
| script query | 3.60 | 10.17 | 2.8 | 2.6 |
| script query with a function and a loop | 6.16 | 12.50 | 2.0 | 2.4 |
| sort by a script | 5.30 | 11.96 | 2.3 | 2.3 |
| sort by a script with a function and a loop | 8.89 | 14.94 | 1.7 | 2.1 |
| script_fields | 2.91 | 7.35 | 2.5 | 2.1 |
| terms of a script | 8.09 | 16.56 | 2.0 | 2.1 |
| sum of a script | 4.33 | 9.13 | 2.1 | 2.1 |
| bucket_script and bucket_selector | 3.07 | 7.47 | 2.4 | 2.2 |
| term suggester | 2.24 | 8.90 | 4.0 | 4.7 |
| phrase suggester | 2.54 | 11.98 | 4.7 | 4.7 |
| _termvectors with statistics | 2.30 | 1.77 | 0.8 | 0.7 |
| _mtermvectors of a search text | 1.63 | 1.80 | 1.1 | 1.1 |
| _update with a script | 2.18 | 4.48 | 2.1 | 2.1 |
| _update_by_query with a script, 500 | 38.04 | 61.60 | 1.6 | 1.8 |

## Result pages and hybrid search

These features are not in the summary above. Each cluster was one node with 2 GB of heap and 800,000 listings, and both shared 4 cores with the client. After a warm-up of 2 minutes there were three runs of 20 s;
the latencies are from the last. A [page](../../docs/reference/result-pages.md) has at most 2 hits of a seller and 3 promoted hits, and follows its plain search in the table. OpenSearch lacks the features without a figure, or needs a plugin for them.
The plain searches had equal answers. The collapsed hits were not compared, because ties decide them.

| feature | Wulan Search | OpenSearch | ratio in each run | page / plain in each run |
|---|---|---|---|---|
| plain keywords | 1.50 | 4.81 | 3.4, 3.2, 3.2 |  |
| page of keywords | 1.94 |  |  | 1.30, 1.38, 1.29 |
| plain hits 81 to 100 | 1.71 | 5.00 | 3.0, 2.8, 2.9 |  |
| page 5 by cursor | 2.53 |  |  | 1.44, 1.36, 1.48 |
| plain rescore | 2.67 | 5.23 | 2.2, 2.0, 2.0 |  |
| page with rescore | 3.24 |  |  | 1.21, 1.32, 1.21 |
| plain facets | 2.34 | 7.63 | 3.4, 3.1, 3.3 |  |
| page with facets | 2.84 |  |  | 1.21, 1.18, 1.21 |
| plain newest of a category | 1.24 | 7.54 | 6.8, 6.1, 6.1 |  |
| page of the newest | 1.74 |  |  | 1.36, 1.46, 1.40 |
| collapse by score | 1.84 | 5.79 | 3.5, 3.1, 3.1 |  |
| collapse with 2 inner_hits | 3.49 | 21.12 | 6.6, 5.4, 6.0 |  |
| collapse with max_hits_per_group | 1.43 |  |  |  |
| collapse with search_after | 3.57 |  |  |  |
| hybrid, rank fusion | 2.35 |  |  |  |
| hybrid, min_max | 2.38 |  |  |  |

In the node's CPU time, a page cost 1.2 to 2.0 times its plain search, except for the newest listings, which cost 1.9 to 2.6 times as much.
