# Week patterns were off by up to 8 days, and aggregations ignored `locale`

**Found by** an independent test of facets. `YYYY-'W'ww` labelled every week of 2027 one too high, and ranges and indexed values were shifted likewise. Aggregations
printed and parsed dates without the field's `locale` and `print_format`. A test of clients found that `10:11:12+07:00Z` was indexed seven hours late.

**Cause.** Patterns were compiled with `Locale.ROOT`, whose weeks start on Sunday. An aggregation kept only the text of the field's pattern. A parsed zone overrode a parsed offset.

**Fix.** A pattern without a locale has ISO weeks; one with a locale keeps that locale's weeks, as in OpenSearch. An offset takes precedence over a zone. A field
gets both rules in analysis version 3, so that the copies and the queries of an earlier index keep agreeing; the `format` of a request always gets them. An aggregation parses with the field's
format, and sends the print pattern and the locale to the coordinator.

**Cost.** `ValueFormat` has one more component, which format version 2 drops: until an upgrade is finalized, labels can lack the locale. An earlier index needs a reindex.

**Tests.** `AnalysisVersionTest.readsADate`, and `recorded-values.json` in `RecordedRequestsTest`.
