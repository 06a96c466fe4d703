# The creation of an index acknowledged its shards, but not the index

**Found by** an independent test of a sole master without its witnesses. The response had `"acknowledged": false` and `"shards_acknowledged": true`,
so a client that reads only the latter relied on an index that an old disk could undo.

**Cause.** The handler computed the two independently.

**Fix.** The second now implies the first, as it does for `_open`, `_close` and `_block`. It costs nothing.

**Test.** `UnacknowledgedCreationTest`.
