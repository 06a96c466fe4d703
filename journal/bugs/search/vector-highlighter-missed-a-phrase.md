# `fvh` marked nothing for a sloppy phrase with indexed synonyms

**Found by** the fuzzer of an independent tester.

**Cause.** Lucene's highlighter needs the terms of a phrase to follow each other among all terms of the query. The other alternatives of a synonym lie between them.

**Fix.** If a field that can share positions gets no highlight, each phrase that matches it is marked by its terms, as a phrase prefix already is. Doing so always would mark words outside the phrase in highlights that are right.
So if another clause marks the field, such a phrase can still lack its marks.

**Cost.** The query is flattened twice for such a field without a highlight (not measured).

**Test.** `OwnTextTest.highlightsASloppyPhraseOfIndexedSynonymsWithTermVectors`.
