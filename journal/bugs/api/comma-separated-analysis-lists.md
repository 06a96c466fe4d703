# Comma-separated analysis lists were misread

**Found by** an independent test of documents. `"keep_words": "toyota,honda"` was one word, so the field indexed nothing, and likewise `types` and
`keywords`. With `"filter": "lowercase,slang"`, the filter `slang` could be changed although a field was indexed with it.

**Cause.** Those options were read as rules, which are not split. The master's check read the list of filters with another method than the engine.

**Fix.** Both use `Settings.splitList`. Word lists are split in an index of analysis version 3, which a new index gets once the cluster has format version 3. An
earlier index keeps its rule, because its copies would otherwise differ during an upgrade, and its queries would differ from its terms. The `rules` of
`stemmer_override` contain commas themselves, and are not split.

**Cost.** An existing index needs a reindex to get its word list split.

**Tests.** `AnalysisVersionTest` and `AnalysisUpdateTest`.
