# `filter_path` hid a failed search of an `_msearch`

**Found by** an independent test of clients. With `filter_path=responses.hits`, a failed search disappeared, and the next one took
its position. `_mget` and `_bulk` could hide failed items in the same way.

**Cause.** Only a response with an HTTP error status was exempt from the filter.

**Fix.** A handler names the paths that show its failed items. If the filter keeps none of them, it is not applied.

**Cost.** Such a response is larger than the client asked for.

**Test.** `SearchCompletenessTest.showsAFailedItemThatTheFilterPathWouldHide`.
