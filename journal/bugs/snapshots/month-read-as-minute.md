# The time value `1M` was read as one minute

**Found by** an independent test of snapshots. A policy with `"max_age": "1M"` deleted its snapshots after minutes, and an index with
`"index.gc_deletes": "1M"` forgot a delete after 80 s, so that an older write brought the document back.

**Cause.** `Units` lower-cased a value before it looked up the unit. In date math, `M` is a month.

**Fix.** `Units.parseNanos` refuses `M` with a 400, as OpenSearch does. That covers policies, settings, request parameters, command-line
options, `fixed_interval`, `offset` and the scale of a decay function. The other parsers do not have the mistake: date math, calendar
intervals, distances and the benchmark's durations are case-sensitive, and no two byte units differ only in case.

A stored setting with `M`, also in a template or a snapshot, still means minutes. Refusing it would make its index unusable, and another
meaning would differ between the nodes of a rolling upgrade.

**Cost.** A client that writes `5M` for five minutes gets a 400.

**Tests.** `UnitsTest`, `DurationSettingTest` and `SnapshotApiTest.storesAPolicyAndNamesItsNextStart`.
