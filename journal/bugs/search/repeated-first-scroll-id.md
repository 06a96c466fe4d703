# A repeated first scroll ID can skip a page

**Found by** a code review. [Earlier fixes](outdated-scroll-ids.md) cover every client that sends a later ID, and every loss that a node can observe.
No server can fix this remainder and stay compatible, so release 0.4.0 chose the error.

## Proof

Clients A and B open a scroll and send its first ID. The node writes the second page to each connection. A receives it. B does not, because
its proxy fails after reading the response. Both now send the first ID again: A for the third page, and B for the second. The node has seen the
same bytes from both, so it gives both the same response.

| response | A | B |
|---|---|---|
| the third page | correct | skips a page |
| the second page | receives that page forever | correct |
| an error | cannot scroll | correct |

Release 0.3.0 served A: OpenSearch's REST test `scroll/10_basic.yml` keeps the first ID, and its manual allowed it.

## Rejected signals

| signal | why it does not separate A from B |
|---|---|
| The request comes on a new connection | A script that runs `curl` for each page opens one too, and a proxy reuses its own for a retry. |
| TCP has acknowledged the response | A proxy, or the kernel of a client that has timed out, acknowledges bytes that the application never reads. |
| The time since the last page | A can process a page for longer than B's timeout. |
| A changing ID, cookie or header | A ignores it, and B has not received it. |

A point in time with `search_after` has no such ambiguity, because each request names its position.

## Decision

An export ended normally with 10 of 20 hits, and a wrong answer under default settings is worse than an error that names its remedy. So the first
ID is a 409 once its page has been delivered, or may have been. The scroll does not move, so a late duplicate of a request harms no client.

| option | verdict |
|---|---|
| Return the second page again | A would receive it forever, without an error. |
| Accept `search.scroll.allow_first_id_reuse` only after the finalization | A would fail between the two requests of the operator. |
| Refuse from the finalization on | It was chosen first, because a master of 0.3.0 refuses the setting that helps A. But B then skipped pages silently for as long as an operator kept the option of a rollback. |
| **Refuse on every upgraded node, and accept the setting before the finalization** | Chosen. A needs the masters to be upgraded first. After a rollback the key stays in the state, where 0.3.0 ignores it. |

**Wrong guess.** I expected only outside scripts to keep the first ID. `HitScroller`, which lists the matches of jobs, did so too, and so did two tests.

**Tests.** `ScrollUpgradeTest`, `ScrollRetryTest.refusesTheFirstIdAfterItsPageWasDelivered`, and `SearchApiTest.refusesARepeatedFirstScrollIdUnlessTheClusterSettingAllowsIt` and `readsManyScrollPagesInAJob`.
