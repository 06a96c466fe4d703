# A field named `wrapper` was decoded as a query

**Found by** an independent test of the [fix for wrapped lookups](lookup-inside-a-wrapper.md). A `match` on that field had no hits if its text was the Base64 form of a lookup, and such a `meta` was rewritten.

**Cause.** Every key with that name was decoded, wherever it was in the body.

**Fix.** It is not decoded below a `match` query of any type, a `doc` or a `meta`.

**Cost.** A wrapped lookup inside an aggregation or a named filter with one of those names is a 400, as in 0.2.0.

**Test.** `MultiSearchLookupTest.readsNoLookupFromAFieldOrMetaKeyNamedWrapper`.
