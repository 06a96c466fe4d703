# `more_like_this` by ID failed on several indices

**Found by** a code review, and confirmed against OpenSearch 3.5. A `like` item without `_index` gave `no such index [a,b]` in a search or an `_msearch` of two indices.
A wildcard, an alias of several indices and a search without an index failed too.

**Cause.** The lookup took the search's index expression as the name of one index. OpenSearch reads the item from each searched index, and uses it only there.

**Fix.** The coordinator resolves the expression, and reads the item from each index. The query gets one clause for each index that has the document, and one for the others.
An independent test found that the first version lost the routing of an alias in a list or under a wildcard, and then matched nothing. The item is now read through each such alias.

**Cost.** Each index counts as one lookup towards the limit of a request. Such an item with a point in time remains a 400.

**Test.** `MultiSearchLookupTest.comparesEachIndexWithItsOwnLikedDocument`.
