# The highlight of several values was a 500 after a long one

**Found by** the test of [another fix](concurrent-highlights-ended-a-node.md). No release has the bug.

**How it showed.** The default highlighter failed with `Require TokenStream re-use` if a value of over 8,192 characters preceded another one.

**Cause.** `ComponentReuse` drops an analyzer's components after a long text, and Lucene's unified highlighter requires the same token stream for all values.

**Fix.** The components are dropped once the field is highlighted.

**Cost.** Not measured: one binding of a scoped value for each highlighted field.

**Test.** `SearchMemoryApiTest.countsTheEntitiesOfAnHtmlHighlight`.
