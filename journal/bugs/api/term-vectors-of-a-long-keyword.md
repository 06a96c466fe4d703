# Term vectors of a long keyword got a 400

**Found by** random `_termvectors` requests. A stored keyword of over 1,000 characters, such as a URL, was refused with `search.max_pattern_length`, and so were the later items of its `_mtermvectors`.

**Cause.** A `term` query on a keyword collects no statistics, so `_termvectors` sends each keyword as an escaped `wildcard` with `scoring_boolean`. The limits of patterns applied to it.

**Fix.** Such a pattern without any wildcard compiles to a scoring term query, which needs no automaton.

**Test.** `TermVectorsApiTest.countsKeywordsThatExceedTheLimitsOfPatterns`.
