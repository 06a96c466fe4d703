# A `prefix` of several words missed in a `search_as_you_type` field (F14)

**Found by** the tester of the search features of 0.4.0.

**Cause.** OpenSearch reads `_index_prefix`, which has the prefixes of the longest shingles. This product has no such field, and read only the named one.

**Fix.** The prefix also reads the subfield whose terms have as many words as it has.

**Cost.** One more clause for such a prefix.

**Test.** `FieldVariantTest.matchesAPrefixAtEachWordOfASearchAsYouTypeField`.
