# One outdated cursor failed every search of an `_msearch`

**Found by** an independent test of the JavaScript client, whose `helpers.msearch()` batches the searches of independent callers.
A `search_after` with another length than its `sort` was a 400 for the whole request.

**Cause.** The parser detects conflicts between options that OpenSearch detects on its shards, and every error of the parser counted as a malformed body.

**Fix.** Such an error fails only its search. That covers `search_after`, `rescore`, `collapse`, a negative `track_total_hits` and the `after` of a `composite`.

**Cost.** An invalid `after`, and `collapse` with `rescore`, now have the error type `search_phase_execution_exception`, as in OpenSearch. The earlier type is their root cause.

**Test.** `MultiSearchLookupTest.failsOnlyTheSearchWhoseOptionsConflict`.

**Later.** Release 0.4.0 extended this to every invalid value.
