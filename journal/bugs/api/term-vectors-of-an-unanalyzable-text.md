# Term vectors of a text that cannot be analyzed got a 500

**Found by** a code review, with random index definitions. A write of the same document is a 400.

**Cause.** `_termvectors` runs the analyzer itself, and did not convert the exceptions with which Lucene's filters refuse a token stream.

**Fix.** They are a 400 that names the field.

**Test.** `TermVectorsApiTest.refusesAGivenDocumentOnWhichTheAnalyzerFails`.
