# Highlighting ignored the timeout and ended nodes

**Found by** the test of the fixes of 0.5.0 (UM5).

**How it showed.** Four searches that highlighted 490,000 words of one document by words exhausted a heap of 256 MB. With one value, each computed for over 11 s after its timeout.

**Cause.** The unified highlighter kept a passage for every match, and searched backwards for the start of the value for each. No highlighter checked the cancellation.

**Fix.** It drops the worst passages as it goes, reserves the others, and remembers the start of the value. All three highlighters count their tokens or matches as steps, and `fvh` reserves its tokens.

**Cost.** Not measured. `fvh` on a very long text can be a 429.

**Tests.** `SearchMemoryApiTest.countsOnlyThePassagesThatAHighlighterKeeps`.
