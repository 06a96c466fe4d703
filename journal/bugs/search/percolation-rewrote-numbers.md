# A percolation rewrote the numbers of its listing (F6)

**Found by** the tester of the search features of 0.4.0. A saved `term` "1.50" missed the listing `{"engine_size": 1.50}`.

**Cause.** The listing passed through a tree of doubles, and so did the saved query, the source of `_termvectors` and the documents of `more_like_this`.

**Fix.** Each of those keeps the text of its numbers.

**Cost.** Not measured.

**Test.** `PercolatorTest.keepsTheDigitsOfNumbers`.
