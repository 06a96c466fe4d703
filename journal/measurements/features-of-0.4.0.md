# Every feature of 0.4.0 beside OpenSearch 3.5

This is the one run of bbc1474d that [Feature timings](../../docs/measurements/feature-timings.md) summarizes. An earlier run that day, of 35ce0543, had a median of 3.2, with 40 features under 2.
Only `geo_bounding_box` differed, by one of 3,576 matches. In six further boxes that differed, every extra match lay exactly on the southern or western edge, which OpenSearch's rounding excludes.

| area | feature | rounds | median ms | p90 ms | peer median | peer p90 | ratio |
|---|---|---|---|---|---|---|---|
| Full text | match, 1 word | 33 | 2.24 | 3.34 | 7.44 | 10.30 | 3.3 |
| Full text | match, 3 words | 32 | 2.43 | 4.68 | 8.75 | 15.47 | 3.6 |
| Full text | match, all words | 36 | 2.05 | 3.23 | 6.96 | 16.56 | 3.4 |
| Full text | match, minimum_should_match | 28 | 3.02 | 4.08 | 8.25 | 17.22 | 2.7 |
| Full text | match on edge n-grams | 33 | 2.06 | 3.11 | 8.44 | 15.02 | 4.1 |
| Full text | match with fuzziness | 16 | 4.35 | 9.03 | 29.03 | 48.79 | 6.7 |
| Full text | match with filters | 29 | 2.71 | 4.04 | 11.49 | 17.81 | 4.2 |
| Full text | match_phrase | 33 | 2.12 | 3.10 | 7.29 | 12.36 | 3.4 |
| Full text | match_phrase, long text | 32 | 2.23 | 3.69 | 8.62 | 13.77 | 3.9 |
| Full text | match_phrase with slop | 31 | 2.59 | 4.23 | 8.72 | 13.03 | 3.4 |
| Full text | match_phrase_prefix | 24 | 2.70 | 5.11 | 11.66 | 18.79 | 4.3 |
| Full text | match_bool_prefix | 26 | 3.39 | 4.96 | 11.80 | 15.56 | 3.5 |
| Full text | multi_match, best_fields | 21 | 2.75 | 4.12 | 12.39 | 19.86 | 4.5 |
| Full text | multi_match, most_fields | 28 | 2.48 | 3.52 | 11.17 | 21.18 | 4.5 |
| Full text | multi_match, phrase | 31 | 2.45 | 3.53 | 9.28 | 13.34 | 3.8 |
| Full text | multi_match, cross_fields | 30 | 2.77 | 4.19 | 11.17 | 16.22 | 4.0 |
| Full text | query_string | 30 | 2.75 | 3.58 | 9.07 | 14.52 | 3.3 |
| Full text | simple_query_string | 24 | 4.29 | 16.65 | 13.16 | 15.44 | 3.1 |
| Full text | more_like_this | 23 | 4.15 | 8.39 | 13.80 | 25.95 | 3.3 |
| Exact values and patterns | match_all | 39 | 2.07 | 3.35 | 6.15 | 10.34 | 3.0 |
| Exact values and patterns | term on a unique field | 43 | 1.48 | 2.25 | 5.78 | 9.23 | 3.9 |
| Exact values and patterns | term on a seller | 35 | 1.93 | 3.10 | 7.38 | 9.61 | 3.8 |
| Exact values and patterns | term on a multi-valued field | 37 | 2.42 | 3.74 | 6.51 | 9.67 | 2.7 |
| Exact values and patterns | terms, 1,000 sellers | 15 | 5.20 | 6.34 | 16.69 | 20.71 | 3.2 |
| Exact values and patterns | terms lookup | 27 | 4.10 | 6.88 | 11.09 | 18.45 | 2.7 |
| Exact values and patterns | ids, 100 | 32 | 2.99 | 5.94 | 8.13 | 12.12 | 2.7 |
| Exact values and patterns | range of numbers | 35 | 2.46 | 3.99 | 6.80 | 10.04 | 2.8 |
| Exact values and patterns | range of dates | 35 | 2.30 | 3.52 | 7.05 | 11.24 | 3.1 |
| Exact values and patterns | range of keywords | 19 | 2.95 | 4.25 | 21.41 | 40.30 | 7.3 |
| Exact values and patterns | CIDR block | 36 | 3.03 | 4.97 | 5.82 | 10.69 | 1.9 |
| Exact values and patterns | exists | 33 | 2.61 | 4.02 | 7.77 | 10.47 | 3.0 |
| Exact values and patterns | prefix | 31 | 2.76 | 4.83 | 7.19 | 10.59 | 2.6 |
| Exact values and patterns | prefix on a keyword | 31 | 2.70 | 3.92 | 7.53 | 10.53 | 2.8 |
| Exact values and patterns | wildcard | 31 | 3.46 | 4.95 | 7.98 | 11.30 | 2.3 |
| Exact values and patterns | wildcard, leading star on a keyword | 15 | 16.48 | 20.79 | 73.66 | 96.14 | 4.5 |
| Exact values and patterns | regexp | 31 | 2.96 | 4.48 | 7.79 | 12.94 | 2.6 |
| Exact values and patterns | regexp on a keyword | 23 | 6.50 | 9.03 | 11.71 | 16.08 | 1.8 |
| Exact values and patterns | fuzzy | 21 | 3.26 | 6.78 | 19.94 | 28.25 | 6.1 |
| Compound, geo and scoring | bool with must_not and should | 29 | 3.17 | 5.29 | 10.72 | 18.46 | 3.4 |
| Compound, geo and scoring | constant_score | 31 | 3.08 | 4.35 | 8.52 | 12.39 | 2.8 |
| Compound, geo and scoring | dis_max | 21 | 2.95 | 3.98 | 15.79 | 22.95 | 5.4 |
| Compound, geo and scoring | boosting | 25 | 3.04 | 4.77 | 12.89 | 18.55 | 4.2 |
| Compound, geo and scoring | nested | 30 | 2.92 | 5.17 | 7.52 | 12.77 | 2.6 |
| Compound, geo and scoring | nested with inner_hits | 27 | 4.40 | 7.09 | 12.34 | 16.02 | 2.8 |
| Compound, geo and scoring | geo_distance | 31 | 3.15 | 4.64 | 8.47 | 12.54 | 2.7 |
| Compound, geo and scoring | geo_bounding_box | 33 | 3.09 | 4.31 | 7.34 | 13.80 | 2.4 |
| Compound, geo and scoring | geo_polygon | 28 | 4.04 | 6.06 | 9.09 | 15.13 | 2.2 |
| Compound, geo and scoring | distance_feature, date | 26 | 3.99 | 8.63 | 13.71 | 16.13 | 3.4 |
| Compound, geo and scoring | distance_feature, point | 25 | 3.40 | 4.85 | 15.25 | 20.61 | 4.5 |
| Compound, geo and scoring | function_score, date decay | 22 | 3.36 | 4.88 | 14.20 | 19.91 | 4.2 |
| Compound, geo and scoring | function_score, date decay of a filter | 25 | 2.32 | 3.91 | 14.35 | 21.35 | 6.2 |
| Compound, geo and scoring | function_score, distance decay | 21 | 3.92 | 7.50 | 17.79 | 25.33 | 4.5 |
| Compound, geo and scoring | function_score, factor and weight | 23 | 3.05 | 6.77 | 14.38 | 19.28 | 4.7 |
| Compound, geo and scoring | function_score, random_score | 17 | 13.36 | 37.09 | 21.82 | 28.69 | 1.6 |
| Sorting, paging and hits | sort by date | 25 | 1.91 | 2.60 | 14.19 | 20.94 | 7.4 |
| Sorting, paging and hits | sort by price, no filter | 28 | 1.80 | 4.55 | 10.16 | 20.35 | 5.6 |
| Sorting, paging and hits | sort by two fields | 25 | 2.53 | 4.64 | 13.52 | 17.65 | 5.3 |
| Sorting, paging and hits | sort by keyword | 27 | 3.27 | 6.99 | 13.68 | 20.61 | 4.2 |
| Sorting, paging and hits | sort by keyword, no filter | 28 | 2.17 | 3.12 | 11.53 | 15.65 | 5.3 |
| Sorting, paging and hits | sort by distance | 26 | 2.08 | 3.89 | 12.97 | 19.05 | 6.2 |
| Sorting, paging and hits | sort with track_scores | 22 | 4.50 | 8.50 | 13.12 | 19.56 | 2.9 |
| Sorting, paging and hits | search_after | 28 | 2.08 | 3.78 | 12.57 | 18.25 | 6.1 |
| Sorting, paging and hits | from 9,000 | 15 | 11.62 | 16.78 | 43.78 | 61.24 | 3.8 |
| Sorting, paging and hits | size 1,000 | 15 | 9.94 | 15.98 | 39.45 | 48.79 | 4.0 |
| Sorting, paging and hits | track_total_hits | 30 | 2.35 | 4.79 | 11.19 | 17.06 | 4.8 |
| Sorting, paging and hits | min_score | 29 | 3.11 | 5.19 | 10.21 | 17.30 | 3.3 |
| Sorting, paging and hits | terminate_after | 32 | 2.83 | 4.48 | 6.33 | 12.41 | 2.2 |
| Sorting, paging and hits | post_filter | 24 | 2.97 | 4.82 | 13.21 | 18.53 | 4.5 |
| Sorting, paging and hits | collapse by seller | 24 | 3.05 | 5.34 | 14.07 | 18.83 | 4.6 |
| Sorting, paging and hits | collapse by city | 25 | 3.03 | 4.10 | 15.37 | 20.25 | 5.1 |
| Sorting, paging and hits | collapse with inner_hits | 15 | 6.71 | 10.50 | 34.90 | 41.98 | 5.2 |
| Sorting, paging and hits | rescore | 17 | 7.93 | 10.95 | 16.26 | 22.84 | 2.0 |
| Sorting, paging and hits | \_source filter and fields | 16 | 4.68 | 7.20 | 18.64 | 26.25 | 4.0 |
| Sorting, paging and hits | named queries | 30 | 3.10 | 4.13 | 10.83 | 16.61 | 3.5 |
| Sorting, paging and hits | explain | 26 | 5.59 | 8.63 | 10.28 | 13.84 | 1.8 |
| Sorting, paging and hits | indices_boost | 29 | 2.57 | 3.89 | 11.86 | 16.83 | 4.6 |
| Sorting, paging and hits | highlight, unified | 16 | 5.94 | 10.45 | 20.02 | 26.41 | 3.4 |
| Sorting, paging and hits | highlight, plain | 20 | 4.80 | 6.99 | 15.70 | 21.84 | 3.3 |
| Sorting, paging and hits | highlight, fvh | 18 | 5.71 | 9.52 | 15.74 | 26.48 | 2.8 |
| Sorting, paging and hits | dfs_query_then_fetch | 22 | 4.25 | 6.94 | 13.56 | 23.07 | 3.2 |
| Sorting, paging and hits | \_count | 32 | 2.18 | 5.69 | 7.92 | 10.80 | 3.6 |
| Sorting, paging and hits | \_msearch, 3 searches | 21 | 3.46 | 5.30 | 17.29 | 22.46 | 5.0 |
| Sorting, paging and hits | scroll, 3 pages of 1,000 | 15 | 29.00 | 36.60 | 93.45 | 130.88 | 3.2 |
| Sorting, paging and hits | sliced scroll, 2 pages of 100 | 15 | 13.35 | 19.17 | 80.41 | 96.40 | 6.0 |
| Sorting, paging and hits | point in time: open, search, close | 15 | 6.28 | 9.58 | 24.25 | 29.03 | 3.9 |
| Result pages | plain keywords | 32 | 2.61 | 3.92 | 9.67 | 15.15 | 3.7 |
| Result pages | page of keywords | 79 | 3.46 | 5.78 |
| Result pages | plain hits 81 to 100 | 28 | 3.04 | 4.78 | 8.72 | 14.20 | 2.9 |
| Result pages | page 5 by cursor | 32 | 4.60 | 6.37 |
| Result pages | plain rescore | 28 | 3.62 | 6.33 | 11.12 | 15.96 | 3.1 |
| Result pages | page with rescore | 67 | 4.37 | 6.96 |
| Result pages | plain facets | 25 | 3.61 | 8.26 | 12.88 | 17.56 | 3.6 |
| Result pages | page with facets | 64 | 4.26 | 8.11 |
| Result pages | plain newest of a category | 24 | 2.07 | 3.19 | 14.59 | 21.59 | 7.1 |
| Result pages | page of the newest | 81 | 3.53 | 5.66 |
| Result pages | collapse by score | 22 | 2.99 | 6.50 | 12.86 | 18.33 | 4.3 |
| Result pages | collapse with 2 inner_hits | 15 | 7.63 | 11.56 | 34.37 | 54.56 | 4.5 |
| Result pages | collapse with max_hits_per_group | 86 | 3.06 | 4.76 |
| Result pages | collapse with search_after | 32 | 5.49 | 8.96 |
| Result pages | hybrid, rank fusion | 67 | 4.10 | 6.83 |
| Result pages | hybrid, min_max | 73 | 3.85 | 6.03 |
| Bucket aggregations | 4 facets of a text search | 15 | 7.21 | 15.38 | 18.09 | 27.28 | 2.5 |
| Bucket aggregations | 4 facets of a category | 15 | 3.32 | 5.01 | 23.28 | 39.39 | 7.0 |
| Bucket aggregations | terms, 16 categories | 28 | 2.27 | 4.05 | 11.45 | 16.58 | 5.1 |
| Bucket aggregations | terms, 528 districts | 21 | 5.21 | 7.51 | 13.85 | 19.25 | 2.7 |
| Bucket aggregations | terms, multi-valued | 21 | 2.56 | 3.53 | 19.78 | 24.85 | 7.7 |
| Bucket aggregations | terms, numbers | 15 | 7.20 | 14.10 | 23.92 | 32.64 | 3.3 |
| Bucket aggregations | terms, 100,000 sellers | 15 | 10.32 | 15.64 | 45.61 | 68.22 | 4.4 |
| Bucket aggregations | terms, sellers of a search | 16 | 10.75 | 27.28 | 16.63 | 25.10 | 1.5 |
| Bucket aggregations | terms, 1,000 of the sellers | 15 | 42.24 | 73.73 | 68.22 | 88.74 | 1.6 |
| Bucket aggregations | terms, unique field | 15 | 22.94 | 76.35 | 41.81 | 52.72 | 1.8 |
| Bucket aggregations | terms with include | 15 | 14.93 | 23.76 | 40.24 | 51.35 | 2.7 |
| Bucket aggregations | terms by key | 15 | 5.82 | 11.79 | 65.67 | 71.83 | 11.3 |
| Bucket aggregations | terms, sellers by avg | 15 | 93.32 | 120.72 | 63.73 | 96.01 | 0.7 |
| Bucket aggregations | terms, sellers with terms | 15 | 20.66 | 25.08 | 54.95 | 72.09 | 2.7 |
| Bucket aggregations | terms, two levels with stats | 15 | 11.06 | 12.03 | 31.13 | 43.32 | 2.8 |
| Bucket aggregations | terms with top_hits | 15 | 6.23 | 7.86 | 24.22 | 40.47 | 3.9 |
| Bucket aggregations | terms with top_hits by score | 15 | 26.25 | 39.19 | 27.26 | 38.93 | 1.0 |
| Bucket aggregations | range | 18 | 3.57 | 4.94 | 18.50 | 24.92 | 5.2 |
| Bucket aggregations | range with avg | 15 | 7.13 | 12.89 | 27.07 | 43.48 | 3.8 |
| Bucket aggregations | date_range | 29 | 2.14 | 5.05 | 9.72 | 18.43 | 4.5 |
| Bucket aggregations | histogram | 18 | 4.62 | 8.51 | 15.64 | 22.99 | 3.4 |
| Bucket aggregations | date_histogram of a date range | 29 | 4.87 | 9.38 | 8.31 | 13.01 | 1.7 |
| Bucket aggregations | date_histogram with a time zone | 22 | 5.70 | 9.10 | 11.82 | 15.66 | 2.1 |
| Bucket aggregations | filter with terms | 28 | 2.90 | 4.49 | 12.03 | 17.55 | 4.2 |
| Bucket aggregations | filters | 22 | 2.40 | 5.30 | 16.11 | 25.40 | 6.7 |
| Bucket aggregations | global with terms | 19 | 2.27 | 5.87 | 18.91 | 33.69 | 8.3 |
| Bucket aggregations | missing | 27 | 2.18 | 5.61 | 12.81 | 19.20 | 5.9 |
| Bucket aggregations | nested terms | 22 | 3.82 | 5.59 | 14.85 | 22.54 | 3.9 |
| Bucket aggregations | reverse_nested | 24 | 3.71 | 7.17 | 12.03 | 17.25 | 3.2 |
| Bucket aggregations | composite of sellers | 15 | 8.76 | 12.42 | 31.10 | 46.17 | 3.6 |
| Bucket aggregations | composite of sellers, filtered | 20 | 5.70 | 8.57 | 14.30 | 26.66 | 2.5 |
| Bucket aggregations | composite of two sources with avg | 20 | 6.48 | 9.98 | 15.06 | 24.00 | 2.3 |
| Bucket aggregations | geo_distance ranges | 17 | 7.79 | 11.76 | 17.78 | 30.51 | 2.3 |
| Bucket aggregations | geohash_grid | 22 | 6.11 | 8.64 | 12.45 | 17.43 | 2.0 |
| Bucket aggregations | geotile_grid | 21 | 5.24 | 7.72 | 14.20 | 18.60 | 2.7 |
| Metric and pipeline aggregations | min | 29 | 2.27 | 3.33 | 9.81 | 16.19 | 4.3 |
| Metric and pipeline aggregations | sum | 28 | 4.71 | 7.56 | 11.30 | 17.43 | 2.4 |
| Metric and pipeline aggregations | avg | 26 | 4.38 | 6.93 | 10.99 | 17.86 | 2.5 |
| Metric and pipeline aggregations | stats | 21 | 5.58 | 8.02 | 14.88 | 20.00 | 2.7 |
| Metric and pipeline aggregations | extended_stats | 20 | 5.98 | 8.13 | 14.52 | 17.96 | 2.4 |
| Metric and pipeline aggregations | value_count | 29 | 2.44 | 4.53 | 9.97 | 15.63 | 4.1 |
| Metric and pipeline aggregations | cardinality of districts | 24 | 5.11 | 8.72 | 12.71 | 17.33 | 2.5 |
| Metric and pipeline aggregations | cardinality of sellers | 15 | 12.70 | 15.14 | 22.28 | 32.57 | 1.8 |
| Metric and pipeline aggregations | cardinality of a unique field | 15 | 11.78 | 17.50 | 24.13 | 32.75 | 2.0 |
| Metric and pipeline aggregations | cardinality of numbers | 19 | 7.81 | 11.57 | 15.97 | 23.94 | 2.0 |
| Metric and pipeline aggregations | percentiles | 22 | 4.76 | 7.16 | 12.80 | 23.20 | 2.7 |
| Metric and pipeline aggregations | percentile_ranks | 24 | 3.63 | 6.42 | 11.83 | 19.45 | 3.3 |
| Metric and pipeline aggregations | geo_bounds | 31 | 3.93 | 5.21 | 10.15 | 13.12 | 2.6 |
| Metric and pipeline aggregations | geo_centroid | 30 | 4.00 | 5.67 | 10.70 | 13.34 | 2.7 |
| Metric and pipeline aggregations | derivative and cumulative_sum | 19 | 7.35 | 11.79 | 15.25 | 25.44 | 2.1 |
| Metric and pipeline aggregations | bucket_sort and stats_bucket | 15 | 7.53 | 12.73 | 22.35 | 30.72 | 3.0 |
| Scripts and suggesters | script_score query | 22 | 5.72 | 9.56 | 14.57 | 23.72 | 2.5 |
| Scripts and suggesters | the same by field_value_factor | 27 | 2.68 | 4.65 | 12.80 | 18.37 | 4.8 |
| Scripts and suggesters | script_score function on all listings | 15 | 43.32 | 51.18 | 50.95 | 65.21 | 1.2 |
| Scripts and suggesters | the same on all by field_value_factor | 15 | 4.01 | 7.18 | 41.81 | 46.99 | 10.4 |
| Scripts and suggesters | script query | 18 | 4.32 | 7.93 | 19.27 | 28.62 | 4.5 |
| Scripts and suggesters | script query with a function and a loop | 18 | 6.89 | 14.74 | 22.77 | 38.80 | 3.3 |
| Scripts and suggesters | sort by a script | 19 | 9.30 | 18.53 | 17.63 | 28.13 | 1.9 |
| Scripts and suggesters | sort by a script with a function and a loop | 20 | 6.69 | 15.43 | 13.94 | 27.59 | 2.1 |
| Scripts and suggesters | script_fields | 22 | 3.22 | 4.96 | 14.14 | 23.46 | 4.4 |
| Scripts and suggesters | terms of a script | 22 | 7.05 | 22.54 | 12.62 | 34.64 | 1.8 |
| Scripts and suggesters | sum of a script | 24 | 6.09 | 10.58 | 9.96 | 14.89 | 1.6 |
| Scripts and suggesters | bucket_script and bucket_selector | 26 | 3.18 | 6.26 | 12.57 | 15.63 | 4.0 |
| Scripts and suggesters | term suggester | 30 | 2.92 | 4.46 | 9.81 | 16.04 | 3.4 |
| Scripts and suggesters | phrase suggester | 26 | 3.55 | 7.41 | 11.13 | 18.17 | 3.1 |
| Documents | \_termvectors with statistics | 44 | 3.42 | 5.14 | 2.95 | 5.74 | 0.9 |
| Documents | \_mtermvectors of a search text | 61 | 2.03 | 3.55 | 2.28 | 4.79 | 1.1 |
| Documents | get | 72 | 1.48 | 3.08 | 2.07 | 4.33 | 1.4 |
| Documents | get \_source | 82 | 1.29 | 2.35 | 1.82 | 3.65 | 1.4 |
| Documents | exists (HEAD) | 88 | 1.23 | 2.76 | 1.58 | 3.30 | 1.3 |
| Documents | \_mget, 100 | 30 | 3.21 | 6.78 | 6.86 | 12.12 | 2.1 |
| Documents | \_analyze | 89 | 0.94 | 1.67 | 1.75 | 4.05 | 1.9 |
| Indices and cluster | get the mapping | 131 | 0.57 | 1.12 | 1.15 | 1.84 | 2.0 |
| Indices and cluster | get the settings | 215 | 0.34 | 0.79 | 0.54 | 1.34 | 1.6 |
| Indices and cluster | \_stats | 51 | 2.28 | 4.24 | 2.88 | 4.88 | 1.3 |
| Indices and cluster | \_cluster/health | 152 | 0.88 | 1.93 | 0.54 | 1.17 | 0.6 |
| Indices and cluster | \_cluster/state | 241 | 0.38 | 0.92 | 0.27 | 0.92 | 0.7 |
| Indices and cluster | allocation/explain | 54 | 3.07 | 7.26 | 1.84 | 3.73 | 0.6 |
| Indices and cluster | \_cat/indices | 51 | 0.96 | 1.49 | 4.49 | 8.08 | 4.7 |
| Indices and cluster | \_cat/shards | 53 | 0.80 | 1.22 | 4.62 | 7.18 | 5.8 |
| Indices and cluster | \_nodes | 69 | 0.65 | 1.30 | 2.92 | 5.46 | 4.5 |
| Scripts and suggesters | \_update with a script | 4 | 7.88 | 14.40 | 10.08 | 20.25 | 1.3 |
| Scripts and suggesters | \_update_by_query with a script, 500 | 4 | 74.45 | 77.27 | 92.60 | 130.42 | 1.2 |
| Documents | index | 8 | 6.04 | 11.26 | 7.53 | 8.20 | 1.2 |
| Documents | \_create | 7 | 7.13 | 12.62 | 9.76 | 20.37 | 1.4 |
| Documents | index with refresh | 4 | 7.02 | 14.63 | 53.15 | 670.56 | 7.6 |
| Documents | \_update | 4 | 6.22 | 13.43 | 15.00 | 73.07 | 2.4 |
| Documents | delete | 4 | 6.07 | 10.46 | 10.31 | 13.42 | 1.7 |
| Documents | \_bulk, 500 listings | 4 | 36.04 | 42.27 | 61.57 | 79.76 | 1.7 |
| Documents | \_bulk, 500 updates | 4 | 28.15 | 37.58 | 65.77 | 78.25 | 2.3 |
| Documents | \_update_by_query, 500 | 4 | 58.26 | 79.95 | 80.48 | 126.88 | 1.4 |
| Documents | \_delete_by_query, 500 | 4 | 37.98 | 56.85 | 61.87 | 120.59 | 1.6 |
| Documents | \_reindex, 500 | 4 | 214.04 | 314.05 | 108.00 | 119.21 | 0.5 |
| Indices and cluster | create an index | 4 | 13.57 | 19.38 | 227.15 | 319.29 | 16.7 |
| Indices and cluster | delete an index | 4 | 9.40 | 21.79 | 82.51 | 126.22 | 8.8 |
| Indices and cluster | close and open | 4 | 19.22 | 36.24 | 378.80 | 526.39 | 19.7 |
| Indices and cluster | add a field | 4 | 15.03 | 15.50 | 47.38 | 68.29 | 3.2 |
| Indices and cluster | change a setting | 4 | 9.35 | 22.63 | 44.86 | 67.17 | 4.8 |
| Indices and cluster | add and remove an alias | 4 | 23.20 | 32.47 | 98.37 | 101.45 | 4.2 |
| Indices and cluster | put and delete a template | 4 | 13.16 | 17.38 | 69.53 | 71.04 | 5.3 |
| Indices and cluster | \_refresh | 4 | 1.35 | 1.92 | 26.97 | 42.50 | 20.0 |
| Indices and cluster | \_flush | 4 | 18.66 | 20.69 | 120.06 | 308.28 | 6.4 |
| Indices and cluster | \_forcemerge, 2,000 listings | 4 | 136.58 | 164.36 | 214.56 | 235.27 | 1.6 |
