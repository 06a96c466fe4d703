# Five defects of the type variants and source filters

A comparison of random searches on two clusters, a model of partial updates, and large documents showed these. Their tests are in `MappingOptionsTest`.

| symptom | cause | fix |
|---|---|---|
| `rank_feature` with `log` or `linear` omitted the best hits. | It shared the code of `distance_feature`, whose function is declared as at most 1, so the search stopped once it had a page above 1. The recorded requests have too few documents to skip any. | These two functions are declared like a field's value, which has no bound. |
| A document of 1.3 MB ended a node with a heap of 1 GB. | A `flat_object` built the dotted key of every leaf before it counted the first one. 100,000 leaves under a key of 30,000 characters take 3 GB. | A validation builds no key. Counting each leaf earlier was not enough: a stored document that gets the field later is walked without a limit, and was indexed by an estimate that is linear in its length. That estimate is now quadratic, and each leaf takes from its field's budget. |
| A `terms` lookup read a value that `_source.excludes` hides, and a 400 printed it. | Lookups did not apply the mapping's filter. | They apply it, as in OpenSearch. |
| A document lacked the value of a `constant_keyword`. | Mapping version 0 was taken as proof of an empty index, but a document without values adds no field. | The field is accepted only when its index is created. The master does not know whether an index is empty. |
| A partial update with a new key of a `flat_object` removed its other keys. | The type is stored as a keyword, and the merge replaces an object in a leaf field that has other keys, which was meant for the notations of a point. | A `flat_object` is merged like an unmapped object. |
