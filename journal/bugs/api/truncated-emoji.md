# A text that ended in half an emoji was not found

**Found by** an independent test of clients. A title that JavaScript's `slice` had cut inside an emoji was acknowledged, and none of its words matched.

**Cause.** Lucene's generated scanners discard their buffer if the input ends with a high surrogate.

**Fix.** In an index of analysis version 3, `FinalSurrogateReader` replaces that character with U+FFFD, which is how a term encodes it anyway. An earlier
index keeps its rule, so that its copies stay equal during an upgrade.

**Cost.** One more reader for each analyzed text. OpenSearch loses the words, so it differs here.

**Test.** `AnalysisVersionTest.indexesTheWordsBeforeATruncatedEmoji`.
