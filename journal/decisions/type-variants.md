# Four field types as variants of existing ones, and source filters on output

**Problem.** Shop applications declare `constant_keyword`, `flat_object`, `rank_feature`, `search_as_you_type`, `include_in_parent` and `_source.includes`, and each was a 400.

| choice | alternative | reason |
|---|---|---|
| A variant is a `keyword`, `float` or `text` with the parameter `type` | A `FieldType` constant each | Every query, sort and aggregation of the base type works unchanged, and no stored record changes. |
| A `constant_keyword` is indexed in every document, and must be in the first mapping | Resolving it in each query, sort and aggregation | One term for each document is nearly free. Adding the field later would need that second path everywhere, so it is refused. |
| A `flat_object` has two Lucene fields: values, and keys with values | One Lucene field for each key | Segments pay for each field, and unbounded keys are the reason for the type. |
| A `rank_feature` is a column, truncated to 9 bits when it is read | Lucene's `FeatureField` | The executor already scores columns with bounds, and the scores equal OpenSearch's. |
| No `_index_prefix` | Edge n-grams of shingles | It multiplies the cost of each edit, and a prefix query has a constant score either way. |
| The whole source is stored, and filtered when it is shown | Storing the filtered source | Replicas, updates and reindexing index from the source, so a filtered one would lose fields, as it does in OpenSearch. |

The recorded requests in `recorded-field-types.json` come from OpenSearch 3.5. One was left out: its `terms` aggregation on a `constant_keyword` returns the name of the index as the key.
