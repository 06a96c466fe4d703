# A cursor with a recency score never advanced (TA2)

**Found by** an independent test of the REST API.

**How it showed.** With a decay from `now`, every page returned the same 10 listings, also in a point in time.

**Cause.** Each page had a new `now`, so every score fell below that in the token.

**Fix.** The token has the first page's time, and a point in time searches at its creation. Alias filters keep the current time, because a client can forge a token.

**Cost.** `now` does not advance within a cursor or a point in time.

**Test.** `CursorStabilityTest.scoresEveryPageAtTheTimeOfTheFirst`, `scoresEverySearchOfAPointInTimeAtItsCreation` and `appliesAnAliasFilterAtTheCurrentTimeDespiteAForgedCursor`.
