# A number as the text of a query matched nothing

**Found by** an independent test of queries.

**How it showed.** A `query_string` whose `query` was the JSON number `15000000.5` missed the keyword that was sent as the same number.

**Cause.** The text was printed from a double, as `1.50000005E7`. `simple_query_string`, `prefix`, `wildcard`, `regexp`, `ids`, `_analyze` and
every other text parameter of a search had the same conversion.

**Fix.** The tree of a request keeps the literal of each floating-point number, and a text parameter uses it.

**Unchanged.** The `match` queries still print the double, as OpenSearch's parsers do (from its source), and so do `term`, `terms`, `range` and `fuzzy`:
there `1.50` matches the keyword `1.5`. The filter of an alias is stored with doubles, so it needs a string for such a text.

**Cost.** One string for each floating-point number of a request.

**Test.** `ValueRulesTest.readsANumberInATextParameterAsItWasSent`.
