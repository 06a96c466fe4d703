# The history checker ignored hit order and points in time

**Found by** a code review. No fault test could fail for hits in the wrong order, or for a point in time that lost or repeated a hit.

**Fix.** Each search records the score or sort field of its hits, which must descend. One operation in a hundred, formerly a plain search, opens a point in
time and pages through it on another node. Its pages are checked as one search that ran during the opening request. No violation was found in 27 fault tests.

**Test.** `SearchHistoryCheckerTest.detectsHitsInTheWrongOrder`, and every fault test.
