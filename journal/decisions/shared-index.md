# One derived index for a node's shards of an index

## Problem

A search of `production` visited 350 segments on two nodes, and its profile was flat: the cost followed the number of segments. See [kernel-ranges-and-leads.md](kernel-ranges-and-leads.md).

## Upper bound

The kernel of that day, on one shard of 8.5 million listings in 15 segments and on 50 shards of 170,000. Thread CPU time in µs, two runs each, in separate processes on a loaded machine.

| layout | keywords | by date | by price | facets | geo | seller | mix |
|---|---|---|---|---|---|---|---|
| 50 shards | 2,847; 3,050 | 652; 665 | 1,182; 1,244 | 5,385; 5,696 | 2,033; 2,180 | 418; 458 | 2,190; 2,326 |
| one shard | 1,478; 1,666 | 139; 156 | 365; 416 | 3,672; 3,968 | 696; 770 | 170; 178 | 1,110; 1,231 |

So sharing alone can give about 2x, not the 5x of the goal. Searches that read little gain 3x to 4.5x. Keywords and facets read a fixed share of the documents, and gain under 2x.
The variant that shares only the large segments was not measured. It would remove 50 of a node's 175 segments, and none of its tails.

## Shared files or a derived index

Only the derived index was built. The first column is reasoning.

| | the shards share their files | the shared index is derived |
|---|---|---|
| recovery, move, snapshot | Each extracts a shard from files of 50, so none can copy or reuse a file. | unchanged |
| stored format | new, with a conversion and no way back | none; the files end with the process |
| a corrupt block, a failed flush | fails every shard of the node | The index is dropped. |
| a copy that rolls back | needs a commit point for each shard in common files | It leaves, and is imported again. |
| a search of one shard, or by one shard's terms | filters 50 times the documents | uses the shard's own index |
| disk | as before | 160 bytes more for a listing: 1.36 GB beside 3.3 GB |
| memory | as before | The same 160 bytes. The shards' own indexes need not be cached. |
| a write | indexed and merged once | parsed once, indexed into two tails, and merged lazily in the shard |
| restart | at once | The shards serve while the import takes 147 s on one thread for 8.5 million listings. |

The derived index won because it cannot lose data, and because every hard case has one answer: use the shards.

## Design

- **A shared snapshot contains its members' snapshots.** A store buffers its parsed writes, and publishes them to both indexes in one refresh. So a hit is a document of a shard's snapshot, and the fetch,
  `explain`, inner hits and scrolls did not change. Matching independently acquired snapshots was rejected: with 5,000 writes a second, 50 of them rarely belong to one moment.
- **The executor sees one shard.** The tie-breaking column holds the shard's number above `_seq_no`, which is the order of a search of several shards. Only term weights know of shards.
- **What depends on a shard throws.** A list of supported queries would give a wrong answer for each new query that nobody adds to it. Instead the shared reader refuses its live documents, its omitted fields, term statistics
  and any rewrite that reads the index, and the search is repeated on the shards. Scripts were added on the same day, and needed no change.
- **Writes never wait.** A shared index that cannot keep up is dropped, because the shards can always serve.
- **It is built on demand.** A search saves about 25 µs on each shard, and a listing's write was estimated to cost twice that. An index that is only written, or rarely searched, gets none.

## Statistics of each shard

A term needs its live document frequency in each of 50 shards, and nothing in a shared segment keeps a shard's documents together.

| option | result |
|---|---|
| Read it from the shards' own indexes | Not built: those are the 175 lookups that sharing removes. |
| A forward index, so that a deletion corrects a table | Not built. It would take an estimated 75 bytes for each listing, to save a tenth of the kernel's time. |
| **Count on first use, and correct for later deletions** | Chosen. It took 22% of the kernel's time in the first minute, most of it first uses. |

A bound for all shards is looser than each shard's own. Where many documents tie, as for a scored keyword, the shard with the highest weight has the whole page, and its own index let a search skip all others.
A shared segment therefore computes a bound for each shard once the threshold is near the common one, and filters by the column of shards.

## Long segments

A pass over a set of 3.4 million documents leaves the processor's cache. Four variants alternated in one thread on 20 shards, in three runs on a loaded machine.

| variant | keywords, µs | seller, µs | mix, µs |
|---|---|---|---|
| before | 1,308; 1,134; 1,095 | 404; 367; 291 | 929; 820; 790 |
| The count keeps up to one match for 24 blocks, so that the ranking need not find them again. | 1,291; 1,089; 1,060 | 297; 266; 240 | 914; 793; 771 |
| Counting and ranking work in windows of at most 4,096 blocks. | 1,267; 1,051; 1,049 | 388; 382; 317 | 911; 777; 765 |
| both (kept) | 1,235; 1,043; 1,046 | 285; 258; 240 | 887; 757; 754 |

Both together give 1.05x to 1.08x, which is little above the 4% by which two copies of one build can differ.

## Do the tests notice?

Each of these defects failed `GroupEquivalenceTest`: a merge that forgets the deletions made meanwhile, no mask for a subset of the members, frequencies that are not corrected for deletions,
a position that is applied to another shard, and a rewrite that reads the shared terms, in all four seeds; and a shard's bound that loses ties, in one seed.

## What went wrong

- The equivalence test passed on its first run, because its writes outweighed its searches and no shared index was ever built. It now asserts how many searches were served.
- Repeating a failed search on the shards hides defects. The test therefore asserts that nothing has failed, and it then failed in one of 12 runs of a seed, with a dropped index whose cause was not recorded.
  Reading the code found a defect that explains it: a merge left out inputs without a live document, which shifted the maps by which it repeats deletions. Such segments are now removed before inputs are selected.
  A test in `SharedIndexTest` blocks such a merge and deletes meanwhile. With the defect restored, it drops the index with an `ArrayIndexOutOfBoundsException`, which fits that failure.
- The estimate of a buffered write counted the length only of analyzed text. With a `refresh_interval`, 3,000 documents with long keywords then exhausted a heap of 1 GB, which an independent test found.
  The same reading showed that a tail's limit was checked only after a whole refresh, although tokens can take many times the heap of their text. It is now checked after each document.
- The first build started after 1,700 searches, which took a cold node two minutes, while the shards reordered segments that no search would read. It now starts after a tenth of that.
- On a cluster that had just been loaded, an import took 24 µs of CPU time for each listing. The shards were merging beside it, and their indexes were no longer preloaded although they still served.
  A shard that awaits its import now merges as in a bulk load, and is preloaded. Ranking the keys of a sort by binary search was a sixth of the import, and is now a radix sort. These three were not measured alone.

## Result and remaining cost

The kernel gains 1.74x to 1.80x on 50 shards against the commit f4b705ee, which is near the upper bound above and far from the goal of 5x.
That comparison includes the other kernel changes of the same day, which alone left the mix unchanged. Groups of 10 shards were not measured.

`bin/bench-kernel --shards 50 --updates 20000` on 4 cores of a busy Intel Xeon virtual machine: 50 shards of 170,000 listings, with a build without a shared index alternating in the same thread.
The table has the CPU time of a search in µs, in the median of three runs. The gain on the mix was 1.74x to 1.80x.

| | keywords | by date | by price | facets | geo | later page | seller | mix |
|---|---|---|---|---|---|---|---|---|
| the shards' own indexes | 2,691 | 582 | 1,171 | 5,073 | 1,964 | 654 | 383 | 2,066 |
| the shared index | 1,736 | 182 | 335 | 2,943 | 830 | 278 | 331 | 1,172 |

A `production` cluster with shared indexes took 1.85 and 1.78 ms of CPU time for each operation at 2,600 operations/s, and missed the latency bound, with no wrong answer, stale hit or lost write.
The machine had a load of about 100, the compilers were still running, and no run of release 0.3.0 had the same conditions, so that shows no gain or loss. Its profile:

| part | share of the data nodes' CPU time |
|---|---|
| matching, counting and facets | 15% |
| ranking | 12% |
| document frequencies by shard | 12% |
| the fetch, of which a third finds each hit in its shard | 8.5% |
| flushes and small merges of the shared index | 6% |
| indexing into the shard's tail; into the shared tail | 4.4%; 2.1% |

The document frequencies are a quarter of the kernel there, more than the estimate that rejected the forward index. [A later entry](sorted-segment-execution.md) removes most of that cost.
Still open are one acquisition for all members, which now follows the acquisition of each shard, and a shard's tail that is inverted only when a search or a flush needs it.
