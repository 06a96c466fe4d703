# A node request whose cost does not follow its shards

## Problem

A search now asks 2 to 4 nodes, with 25 to 50 shards in each request. The [shared index](shared-index.md) searches those as one, but the path around it still did work for each shard.
A data node checked each copy twice through a hash table and the clock, and retained, wrapped and released each reader. If one copy had to wait for a refresh, it visited every store.
The coordinator created a progress object for each of 100 shards, and passed over them five times. In a profile of 2 nodes with 50 small shards each, that was 7% of the CPU time of the loops and the search pool.

The aim of the stage, half the cost of a search, **is missed.** These changes give about 1.05x on small shards, and 1.04x in the kernel with its fetch.

## Method

The machine had 32 cores at a load average of 100 to 130, and its host took 13 to 45% of their time. So every comparison ran both builds at once, or alternated them in one thread.
Each new build is the commit fd332684 with only the named changes. Queries never repeat.

## Design

- **Wait first, then acquire once.** A search finds the open store of each shard in one array for the index, and reads one field of each. It waits for those that are behind, and only then takes one reference to the shared snapshot.
  The reader is valid if all those stores are still open afterwards. A state that does not change the index keeps the array; before, every state sent the next search of every index through the data loop.
- **`AlignedShards` is a list whose elements are created on use,** so the code for single shards is unchanged, and a search touches only the shards of its hits.
- **The tracker creates the progress of single shards only after a failure or a stall.** Until then, a request is a set of bits.

What remains for each shard is a few loops over dense arrays, and the term weights of each shard.

| option | verdict |
|---|---|
| One readability flag for the group | Not built. It would change at each write to any shard, and a search needs to know which shard to wait for. |
| Acknowledge a write only after its refresh, so that no search waits | Not built. It moves the wait to every write, and the waits are about 1% of the CPU time. |
| Progress objects for sets of shards that split on demand | Not built. Every rule of the tracker would have to split sets, for the same gain. |

## Each change's own gain

Two nodes of one cluster, one on each build, with 50 shards of 500 listings each. They served 600 to 1,300 searches a second, each with 2.4 updates. The samples are from one profile of both.

| | before | after |
|---|---|---|
| samples in acquiring, counting and releasing readers | 838 | 437 |
| samples in the tracker | 205 | 62 |
| all samples of the client, search and data threads | 14,692 | 13,861 |
| their CPU time in five windows of 10 s, relative | 1 | 0.98, 0.88, 0.95, 0.95, 0.96 |

The nodes did not swap their builds, and the new one was also the master. An earlier run on 4 nodes of 25 shards, which were saturated and still compiling, showed no difference: 0.95 to 1.04 of the two unchanged nodes.

**A hit's document by interpolation.** A hit of the shared index that is not [cached](hit-cache.md) is found in its shard by its sequence number. That took about 11 dependent steps, and 7.7% of a node's search on full shards.
Sequence numbers are nearly evenly spread, so an interpolation takes 3, and the even probes remain for other distributions. A segment also keeps that column instead of finding it by name.
`bin/bench-kernel --fetch` on 16 shards of 60,000 listings, in µs for the mix: 304, 313, 357 and 251 before, and 289, 304, 342 and 241 after. That is 1.03x to 1.05x, and two copies of one build can differ by 4%.

**Cursors.** A node read the ID of every ranked hit, which [the fix of cursors](cursor-identity.md) needs to recognize shown ties. With one ranking by stable keys, a hash matters only from the cursor's position on, for one page and the shown ties.
Pages with `collapse`, `rescore`, `hybrid` or `promote` still hash every hit. Medians in ms of three runs, on one node with 50,000 listings:

| page | 0.4.0 | fd332684 | now |
|---|---|---|---|
| 1 | 8.0, 6.9, 5.5 | 7.2, 6.6, 5.8 | 7.8, 6.5, 5.7 |
| 10 | 7.4, 6.8, 5.8 | 11.5, 8.7, 7.0 | 9.4, 6.5, 6.7 |
| 100 | 11.8, 10.5, 8.9 | 29.1, 23.4, 20.8 | 13.2, 10.8, 9.8 |

**Subsets** were not measured. A hedge can name a part of a node's shards, and a new part needs masks. Those were allowed once in 250 ms, which suits 8 million documents; the interval now follows the index's size.
A tail's mask is extended instead of being computed again after each write. On 80 overloaded nodes, masks had been 2% of the node searches, and the shards' own indexes 27%, of which subsets were an unknown part.

## What stands in the way

One profile of fd332684 on 2 nodes of 50 shards of 170,000 listings, at 700 searches a second, a minute after the first ones. A search took 2.0 ms.

| part | share | its largest items |
|---|---|---|
| ranking by score | 23% | pruning 5.6%, document frequencies by shard 4.8%, scoring 3.9% |
| fetch | 12% | finding the document 5.2%, decompression 3.1% |
| matching and counting for facets | 9% | the price filter 3.4% |
| counting other searches | 9% | the price filter 2.7% |
| compiling, planning and term lookups | 10% | |
| ranking by a field | 4% | |
| HTTP, parsing, rendering, codecs, sockets and coordination | 32% | system calls about 6%, parsing 3.5% |

Allocation is as flat: no site has 5% of the bytes, and the work for each shard had 9%. These ideas were estimated from that profile, and not built:

| idea | estimated gain of a search | its cost |
|---|---|---|
| Search the local shards first, and send their threshold with the remote request | 6% | The two searches run in series, and the coordinator must verify the threshold. |
| Fetch one standard deviation beyond a node's share, instead of two | 1% | A quarter of the searches need a second round. |
| Analyze a text once for all fields, and scan the JSON once for lookups | under 1% each | |
| Check the heap every 30 ms instead of 10 | 0.5 to 2% of all CPU time | A fatal search could be hedged before its node reports it. |

The [heap guard](heap-guard.md) takes 0.5% of a search on its path, and its thread 0.8 to 3% of a node. The check of the lease was too small to show in any profile.

## Do the tests notice?

| defect | failed |
|---|---|
| A store that closes during the acquisition is accepted | `SearchConsistencyTest` |
| The array of stores outlives a change of the index's routing | 7 of 48 runs of the replication's `RandomFaultTest` |
| The shown ties do not extend the hashed hits | `RankingsTest` |
| An extended mask skips one document | `SlotMasksTest`, which was added because one seed of `GroupEquivalenceTest` had passed |

The equivalence tests, `FastPathEquivalenceTest` included, try to acquire two of three groups as `AlignedShards`.
