# One hit exhausted the heap

**Found by** a percolation of 1,000 documents with a highlight tag of 40,000 characters, which ended a node with a heap of 512 MB. The same tag in the highlights of 100 inner hits, or of 50 `inner_hits` definitions, did too.

**Cause.** The fetch counts a hit once it is complete, and the highlighter counts only one source. Nothing added up the percolated documents, the inner hits or the script fields of one hit.

| option | verdict |
|---|---|
| Limit the length of a tag | The sources of inner hits and the values of scripts multiply in the same way. |
| Count the parts in the budget of the page | Each would be counted again with its hit, and with each enclosing inner hit. |
| **Count them in a budget of their hit, which is closed before the hit is counted** | Chosen. The highlighter already counts its fields in this way. |

**Test.** `SearchMemoryApiTest.addsUpThePartsOfOneHitWhileItIsFetched`.
