# A large relayed response exhausted a master's heap

**How it showed.** Two data nodes with heaps of 4 GB were separated, and their only relay was a master with 384 MB. A multi-get of 120 MB passed. One of 160 MB ended the master with an `OutOfMemoryError`.

**Cause.** The budgets of the two ends bound a response, and the transport accepts a frame of up to half of the heap. A relay holds the frame, the inner message's copy of it and the outgoing frame, and none of them is in a budget.

| option | verdict |
|---|---|
| Use only data nodes as relays | Two data nodes would have no relay, and three copies of a quarter of the heap endanger a data node too. |
| Drop the message on the relay | The relay has made two copies before it knows the type. |
| Fail the call with a 429 | The reply of a write would then deny a write that has been applied. |
| **Send a message of over 112 MiB on the direct link** | Chosen. A lossy link delivers it, and a broken one loses it, which every protocol handles. The limit admits a request of 100 MB. |

**Left.** A relay with a heap of under about 384 MB can still fail below the limit.

**Test.** `RpcTest.relaysNoMessageAbove112Mebibytes`.
