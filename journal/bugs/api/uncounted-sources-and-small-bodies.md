# Returned sources and small bodies were outside the memory budget

**Found by** a code review.

| how it showed | cause | fix | test |
|---|---|---|---|
| A bulk of updates with `_source` returned `http.max_response_size` once for each node. | Only the primaries' nodes applied the limit. | The coordinator counts the sources, and sends each node a share of the limit or of its free response memory, because it cannot reject an executed update. Only the node of the first update can exceed its share, by one source. | `ReturnedSourcesTest` |
| Concurrent bodies of 3 KB passed any `http.max_request_memory`. | The parsed size of a body of at most 4 KiB was not estimated. | Every body is estimated. | `CredentialTimingTest.countsTheParsedSizeOfSmallBodies` |

**Cost.** If the sizes of the sources differ widely, items can get a 429 although their sum would fit. The shares need format version 3.
A small body is scanned once more, and one of over about 250 tokens gets a 429 while the node's shared memory is exhausted.
