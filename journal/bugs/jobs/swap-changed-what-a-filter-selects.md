# A live reindex changed what a filtered alias selects (TO2)

**Found by** an independent test of 0.4.0 during this round. `status` became a `text` field, and the alias without sold listings returned all of them.

**Cause.** The swap compared only an old syntax of the filter, and none of its fields.

**Fix.** `FieldComparison` compares the type, nesting, parameters and analysis of each field that the filter can read, at the start and at the swap. A field that `source._source` omits is refused too.
Comparing the two compiled Lucene queries was rejected: a `term` query is equal for a `keyword` and a `text` field.

**Cost.** To change such a field, remove the filtered alias first, and add it again afterwards.

**Test.** `LiveReindexTest.refusesASwapThatWouldChangeAFieldOfAFilter`, `refusesASwapThatWouldDropAFieldOfAFilter`.
