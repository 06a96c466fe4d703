# Small wrong answers of queries, aggregations, mappings and templates

**Found by** independent tests of answers, facets, documents and clients, which compared responses with those of OpenSearch 3.5.

| how it showed | cause | fix |
|---|---|---|
| A `composite` histogram over a `long` and a `float` index was a 400 | The types of the fields were compared | Its keys are doubles in both |
| `cardinality` counted 1.5 twice over a `float` and a `double` index | It hashed the encoded value | It hashes the double, once all nodes can |
| `top_hits` ignored `rescore` | It had no rescorer | It rescores the best hits of each bucket and shard |
| `min_score` removed inner hits of `collapse` | The group search inherited it | It does not |
| A pattern in `highlight` or `docvalue_fields` omitted aliases | Fields were listed by their targets | They are listed by name |
| `more_like_this` of a document used too few terms | `max_query_terms` applied to all fields together | It applies to each |
| `filter` children exceeded `search.max_buckets` | Their one bucket counted | They have four times that limit, separately |
| `boost` had no effect on `min_score` in `post_filter` or a `filter` aggregation | A filter's plan drops boosts | The boost moves inside the `function_score` |
| `bucket_sort` dropped a bucket without a value for its second key | Every key skipped gaps | Only the first does |
| `date_histogram` merged a short bucket at a change of offset | The search for the next key stepped over it | It steps back |
| A `nested` sort with `unmapped_type` failed on an index without the path | The path was required | Not if the field is unmapped too |
| `reciprocal` of 0 was a 400 | The score overflowed | It is the highest float |
| `exists` on an object missed multi-fields and aliases | Only properties were listed | Every field below it is |
| Points after a malformed one were not indexed | The first failure ended the array | The rest is read, in analysis version 3 |
| `PUT _mapping` reset parameters of a `geo_point` | Every leaf was reset | A point keeps them, except in the logs of 0.1.0 |
| `null` in a template did not reset a component's setting | Nulls were dropped | They are stored |
| An index pattern with a comma never applied | It was not validated | It is a 400 |
| An empty `index.query.default_field` matched nothing | The list was empty | It means all fields |

**Cost.** A template with a comma or a space in a pattern is now refused. A hit of a segment with an ignored value takes the slower fetch. `SearchJob` has one more
component, which format version 2 drops.

**Tests.** `ValueRulesTest`, and `recorded-values.json` in `RecordedRequestsTest`. `RecordedValuesDifferentialTest` checks that file against OpenSearch.
