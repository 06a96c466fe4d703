# A repeated first scroll ID can skip a page

**Found by** a code review. [Earlier fixes](outdated-scroll-ids.md) cover every client that sends a later ID, and every loss that a node can observe.
This remainder is open, because no server can fix it and stay compatible.

## Proof

Clients A and B open a scroll and send its first ID. The node writes the second page to each connection. A receives it. B does not, because
its proxy fails after reading the response. Both now send the first ID again: A for the third page, and B for the second. The node has seen the
same bytes from both, so it gives both the same response.

| response | A | B |
|---|---|---|
| the third page | correct | skips a page |
| the second page | receives that page forever | correct |
| an error | cannot scroll | correct |

A must work: OpenSearch's REST test `scroll/10_basic.yml` keeps the first ID, and the manual allows it.

## Rejected signals

| signal | why it does not separate A from B |
|---|---|
| The request comes on a new connection | A script that runs `curl` for each page opens one too, and a proxy reuses its own for a retry. |
| TCP has acknowledged the response | A proxy, or the kernel of a client that has timed out, acknowledges bytes that the application never reads. |
| The time since the last page | A can process a page for longer than B's timeout. |
| A changing ID, cookie or header | A ignores it, and B has not received it. |

A point in time with `search_after` has no such ambiguity, because each request names its position.

**Test.** `ScrollRetryTest.repeatsTheSecondPageAfterItsResponseWasLostOutsideTheCluster` is B, and is expected to fail.
`ignoresDelayedRequestsWithTheFirstId` starts with the same calls, and expects the third page.
