# Keyword sorts failed on unconverted segments

An independent test of search answers sorted by a keyword directly after the upgrade from 0.1.0. Shards failed with an
`UnsupportedOperationException` until their segments were converted.

From 16 matches for each requested hit, the sort reads the first terms by ordinal, and Lucene's block tree has no ordinals. The sort now
skips that shortcut for such a segment, so it compares every match until the conversion.

`KeywordSortColumnTest` shows it.
