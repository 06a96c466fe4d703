# `opensearch-java` could not parse `_nodes/stats` or the default settings of a vector index

**Found by** the records of 0.4.0 (R58).

**How it showed.** "Missing required property", and an object where `index.knn` must be a boolean.

**Cause.** A node does not measure 20 of the required figures. If an index set `index.knn`, its defaults lacked that key, so `index.knn.algo_param` became a nested object.

**Fix.** The unmeasured figures are -1, since a 0 would read as a measurement. The defaults nest nothing below a key that the index sets.

**Cost.** An exporter shows -1 for those figures.

**Tests.** Two of `JavaClientRankingTest`, which were expected to fail.
