# `terms` in several passes gave too low counts to a nested `filter` (X5)

**Found by** a tester of release 0.4.0, with 600,000 distinct tags on a heap of 512 MB.

**Cause.** A partition cut its batches after every 16 entries, also inside one document. `nested` then emitted that document's children twice, and `DocumentFilter`, which could only advance, rejected the repeated ones.

**Fix.** A slice ends only between top-level documents, which also covers `reverse_nested`. `DocumentFilter` reopens its iterator if a doc ID falls, which replaces the same logic in `ScoreCombination`.

**Cost.** A slice can exceed 16 entries by those of one document.

**Test.** `FastPathEquivalenceTest`.
