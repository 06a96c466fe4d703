# Late and repeated scroll requests skipped pages or failed

**Found by** independent tests of clients, of histories and of network delays, and by a code review.

| how it showed | cause | fix |
|---|---|---|
| Two abandoned requests that ran late made an export skip pages. | An ID that was two pages old was treated as the first ID, which advances. | An ID gets the page after its number, or a 409. The third page is kept until the second ID arrives, so late requests with the first ID are harmless too. |
| A retry after a client timeout got a 409. | A request was refused while another one ran. | A page is a function of its position, so both requests search it. |
| A repeated first ID skipped the second page silently. | The request has the same bytes as that of a client which keeps the first ID. | The next request of a client that follows the IDs shows that it was retrying, and gets a 409. |
| One connection reset ended a point in time after 60 s. | The keep-alive was a one-way message, which is neither repeated nor relayed. | `ReaderLeases` renews with a call, until it is answered. |

A lost response stays undetectable for a client that never sends a later ID: one that keeps the first ID, or one that stops
because the page after the lost one is the last.

**Cost.** A client that sends the first ID several times and then a later one gets a 409. A renewal is a call instead of a
message, but is needed only every 10 s. It uses a request that release 0.2.0 also serves as a renewal.

**Tests.** `ScrollRetryTest`.
