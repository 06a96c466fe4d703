# A retried update omitted `get`

**Found by** a script that resets the connection of a primary's response. An update with `_source: true` answered 200 without `get`.

**Cause.** The primary has no source for a recognized retry if the WAL has released the operation, or if it was a no-op and a large value was replaced. Reading the code showed
three more paths: a retry that meets a write block, a full disk or a changed alias gets its results without the resolver, and so without sources.

| option | verdict |
|---|---|
| The resolver returns the current document | It misses the three other paths, and needs a new record, so it would wait for finalization. |
| Report the item as unknown | A later item of its document can have succeeded, and sending it again would undo that. |
| The coordinator reads the document of each such item | Chosen. It covers every path, and primaries of 0.3.0. |

**Fix.** `ReturnedSources` gets the document, and `get` has that version with its own `_seq_no`, or `found: false`. If the get fails, or the client's authorization has ended,
`get` also has an `error`. The item keeps its status, because it was executed.

**Cost.** One get for each such item, and nothing otherwise.

**Tests.** `RetryScenarioTest.retriedUpdateReturnsTheCurrentDocumentIfTheWalHasReleasedItsOwn`, `WriteResponsesTest`, and `WriteAuthorizationTest.updateWhoseSourceIsGoneReturnsTheCurrentDocument` with the three after it.
