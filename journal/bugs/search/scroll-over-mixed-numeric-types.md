# A scroll over two numeric types skipped hits or never ended

**Found by** three independent tests. A scroll sorted by a field that is a `float` in one index and a `long` or a `double` in
another returned half of its hits, or one page forever.

**Cause.** The coordinator merges by exact values, but a floating-point column rounded the position to its nearest key and
reported a tie. The rounding exists for clients, who send 4.9 for the float 4.9.

**Fix.** A position that comes from a hit is never rounded. A client's `search_after` had the same gaps, because 4.9 in JSON
does not say which type it came from. If the types of a sort field differ among the searched indices, `ClientSortValues` now shows
floats with all digits, and marks the returning position as exact.

**Cost.** Such searches show other digits in `sort` than OpenSearch does. No format changes.

**Tests.** `SearchCompletenessTest`.
