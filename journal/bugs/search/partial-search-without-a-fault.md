# Searches were partial although no node had failed

**Found by** a run on 403 nodes. In the first minutes of traffic, 26 searches were partial, and all 22 that were sampled said `the request ... or its response was lost`.

**Cause.** `Rpc` asks the destination of an overdue call whether it is handling it, also through a third node. On an overloaded node that probe, or its
reply, can overtake a message that is still queued on the direct connection, and the call then fails as disconnected. This part is from reading. The
search treated that suspicion as a fact: it tried each copy twice and then reported the shard, although its nodes were online and had just answered a probe.

| option | verdict |
|---|---|
| Let only a probe on the call's own route report a loss | A link that silently drops everything would then hold each call for the 10 s of TCP's timeout. No receiver can tell that link from a slow one. |
| Delay a relayed verdict | It makes a false verdict rarer, but not impossible, and delays every route around a real partial partition. |
| **Try the copies again while one is on an online node** | Chosen. The master decides whether a node has failed. The rule for unreadable copies already waited like this, so the two rules became one. |

The same code reported whichever copy had failed last. With one copy overloaded and the other one's request lost, the result was partial instead of a 429. A rejection now comes first.

**Cost.** If the only copy of a shard is unreachable, a search waits until the master marks its node offline, for at most 30 s. The passes back off from 50 to 400 ms.

**Tests.** `LostRequestTest`.
