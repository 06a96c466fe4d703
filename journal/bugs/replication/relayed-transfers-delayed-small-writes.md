# Large messages through a relay delayed small writes (H7)

**Found by** an independent tester, who sent eight bulk requests of 10 MB across a broken link with a round trip of 10 ms. Small writes of another index waited for 8.7 s, and a replica left its in-sync set.

**Cause.** A route had one queue, and sent one fragment of 256 KiB for each round trip.

**Fix.** A route has a queue for calls, one for replies and one for each shard's stream, and takes their transfers in turn, with three fragments in flight.

| message | waits for |
|---|---|
| a small reply or call | nothing |
| a stream's message | the earlier messages of its shard, because a gap makes the primary send again |
| a probe, or its answer | the earlier calls, or replies, which it would report as lost |

`RepeatedCallFilter` drops a call that 64 later ones have overtaken. So the sender first reserves the ID of a queued call, with a message of format version 5. Before finalization, small calls still wait for large ones.

**Cost.** A relay holds up to 768 KiB of a route instead of 256 KiB. The direct path has one more test of an empty set for each call.

**Left.** A destination assembles one transfer of a route at a time, so a large message waits for the running one.

**Tests.** In `RpcTest`: `smallMessageDoesNotWaitForLargeTransfersThroughARelay`, `largeCallsThroughARelayAreHandledOnceAfterManySmallOnes` and `relayedChannelKeepsOnlyTheOrderOfEachStream`.
