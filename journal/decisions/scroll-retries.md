# Retried scroll pages

## Problem

A scroll advanced when its node had searched a page. If the response to a forwarding node was lost, the client got a 404,
the manual allowed a retry, and the retry returned the *next* page: the scroll ended normally with 90 of 100 hits, in 3 of 3
runs.

## Options

| option | verdict |
|---|---|
| Close the scroll after a lost response | The forwarding node cannot reach the scroll's node at that moment, and the client's retry can go to any node. |
| A page number in the scroll ID | Exact for clients that send the latest ID. But OpenSearch's ID is constant, and many scripts keep sending the first one; they would get one page for ever. |
| The forwarding node confirms a page before it answers the client | If the confirmation's reply is lost, it does not know whether the scroll has advanced. Either choice can skip or repeat a page. |
| **The scroll's node asks afterwards** | The forwarding node always knows whether it passed the page on. It reports that at once, and the scroll's node asks only if the report is missing when the next request arrives. |

The last option is combined with the second. A page number above 0 shows that the client follows the IDs, and then also
covers a response that was lost between the node and the client. If the forwarding node has restarted and the ID has no page
number, neither page is known to be right, so the scroll is closed and the client gets a 404.

A repeated page is searched again, which costs no memory, and is exact because the readers are fixed.
