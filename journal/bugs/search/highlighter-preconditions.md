# Two valid searches with highlighting were a 400 (V111)

**Found by** the review of what 0.4.0 assumes about Lucene.

**Cause.** A fuzzy similarity can be negative, which `BoostQuery` refuses. `TermInSetQuery.visit` builds an automaton, which takes no term of over 1,000 bytes.

**Fix.** `SharedFuzzyQuery` clamps the boost for the rewrites that do not. A set with a long term passes its terms to the visitor.

**Cost.** None.

**Test.** `FieldVariantTest.highlightsWithAShortFuzzyTermOrALongTerm`.
