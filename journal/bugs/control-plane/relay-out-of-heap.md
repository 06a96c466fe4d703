# A large relayed response exhausted a master's heap

**How it showed.** Two data nodes with heaps of 4 GB were separated, and their only relay was a master with 384 MB. A multi-get of 120 MB passed. One of 160 MB ended the master with an `OutOfMemoryError`.

**Cause.** The budgets of the two ends bound a response, and the transport accepts a frame of up to half of the heap. A relay holds the frame, the inner message's copy of it and the outgoing frame, and none of them is in a budget.

| option | verdict |
|---|---|
| Use only data nodes as relays | Two data nodes would have no relay, and three copies of a quarter of the heap endanger a data node too. |
| Drop the message on the relay | The relay has made two copies before it knows the type. |
| Fail the call with a 429 | The reply of a write would then deny a write that has been applied. |
| **Send a message of over 112 MiB on the direct link** | Chosen. A lossy link delivers it, and a broken one loses it, which every protocol handles. The limit admits a request of 100 MB. |

A relay with a heap of under about 384 MB could still fail below that limit, so the limit now applies only in format version 3. In version 4, the two ends
exchange fragments of 256 KiB, which the relay forwards like any other message.

| option | verdict |
|---|---|
| The relay streams a frame from socket to socket | It blocks the outgoing connection at the speed of the incoming one, and the simulator has no sockets. |
| Fragments without acknowledgements | The relay drops messages once its queue has 1 MiB, so a faster first hop would lose every transfer. |
| Fragments that later messages overtake | `RepeatedCallFilter` drops a call that 64 later ones have overtaken, and a probe would report the call as lost. |
| **One acknowledged fragment at a time, with a queue for the later messages of the route** | Chosen. The order is that of a connection. A fragment or its acknowledgement counts as an answer through the relay, because the probes are in that queue. |

**Tests.** In `RpcTest`: `relaysALargeMessageInSmallFrames`, `completesATransferWhoseFragmentsAreLostRepeatedAndReordered`, `dropsAStalledTransferAndSendsTheLaterMessages`
and `relaysNoMessageAbove112MebibytesUntilTheUpgradeIsFinalized`.
