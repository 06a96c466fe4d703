# An absent endpoint was reported as an invalid index

**Found by** a review of the operator's procedures.

**How it showed.** `GET /_recovery` answered `Invalid index name`, and `"index": "a,b"` in an alias action was a 404 for an index of that name.

**Cause.** The route `/{index}` matched every path of one segment, and names in a body are not split.

**Fix.** Except for `PUT` and `_all`, such a segment with an underscore has no handler. A comma in an alias action's name separates names, as in a URL. In `remove_index` it is a 400 that names the array to use.

**Cost.** None.

**Tests.** `HttpProtocolTest.namesAnAbsentEndpoint` and `DestructiveRequestTest.leavesTheLiveIndexUnchanged`.
