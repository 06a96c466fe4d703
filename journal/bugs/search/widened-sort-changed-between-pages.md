# The sort value of a missing integer changed between pages (US2, US3, US6)

**Found by** an independent test of the search fixes.

**How it showed.** Over indices with an `integer` and a wider type, pages that alternated between 0.4.0 and a new node returned 31 or 36 of 40 hits. A new index between two pages repeated 4 of 8. `promote.sort` still put a missing integer among the values.

**Cause.** `SortWidening` changed the missing value from 2147483647 to 2^63-1 or infinity, depending on the indices and whatever the format version. It omitted the keys of a promotion.

**Fix.** Keys are widened from format version 5, including those of a promotion, and always to longs, so there are two representations instead of three. A cursor names its earlier indices, so its position is converted exactly, and one from before the finalization keeps the old order. `search_after` names none, so it accepts both extremes as missing, and a widened search shows a real 2147483647 as a string. Always showing 2^63-1 was rejected, because it changes the sort values of every search of an integer field.

**Cost.** A hand-written `search_after` of 2147483647 in a widened search must be a string to mean that value. A `search_after` among the missing integers at the moment of the finalization changes to the new order.

**Test.** `SeveralIndicesTest`: `continuesAmongMissingIntegersAfterTheIndicesChange`, `continuesAfterALongThatEqualsTheSortValueOfAMissingInteger`, `keepsTheOrderOfACursorFromAnEarlierFormat` and `sortsAMissingIntegerLastAmongPromotedHits`.
