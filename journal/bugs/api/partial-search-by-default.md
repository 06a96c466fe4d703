# A client counted a part of the listings without any sign (R15)

**Found by** a test of Spring Data with a lost node.

**How it showed.** `count`, `findAll` and derived queries returned 47 of 100 listings with status 200.

**Cause.** A search without a shard was a 200 by default, and the client discards `_shards`.

**Fix.** `search.default_allow_partial_results` defaults to `false`. The error has the counts in `error._shards`, because the high-level REST client refuses another field beside `error`. A search with its own `timeout` still gets `timed_out`, unless the parameter or a stored setting is `false`. `_count` accepts the parameter.

**Cost.** While a shard is unavailable, the searches of its index fail unless they opt in.

**Test.** `SearchApiTest.reportsMissingShardsAndRefusesToHideThem` and `SearchTimeoutTest.reportsItsOwnTimeoutButNoUnassignedShardWithoutPartialResults`. Every second search of the fault tests opts in.
