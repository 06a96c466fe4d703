# A cold node ran out of heap

**Found by** a run with 400 nodes before release 0.1.0; see [scatter and gather](../../decisions/scatter-and-gather.md). It left no heap dump.

**Attempt.** Three nodes with 12 shards and one replica got bulks, single writes, gets and searches with an aggregation, with up to 15,000 concurrent
requests for 120 s. One node had one core and no warm-up. Each run was on a busy machine.

| the slow node | its heap, MB | its most heap after a full collection, MB |
|---|---|---|
| joins under load | 512 | no full collection |
| is paused for 1.5 s after every 10 s | 512 | 244 |
| also receives HTTP requests (two runs) | 512 | 291, 325 |
| has peers with the same heap | 512 | 306 |
| the same, without searches | 512 | 254 |
| has only the C1 compiler | 256 | 200 |

No node exited, and the cluster was green within 30 s after each load. While it received HTTP requests, the slow node lost its copies for a time.
Class histograms of three runs showed mostly primitive arrays, and no steady growth on that node.

**State.** The failure was not reproduced, so it has no confirmed cause and no test. Hundreds of coordinators that send to one node were not tried.
