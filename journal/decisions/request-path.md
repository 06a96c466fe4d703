# The cost of a search outside the shards

**Problem.** The request path and the fetch were to become 3 times cheaper than in 0.1.0. They did not: on `market` they
cost about the same as in 0.1.0, after the new store had made them dearer.

**Method.** Four nodes in one JVM, so that they share the compiled code, under `wulan bench --mix 0:1:0`, with
async-profiler at 1 ms. The machine had 32 cores and a load average of 20 to 130 from other work.

## Where the time goes

µs for a search of `market`: 4 shards on 2 nodes, 20 hits. The first two columns ran one after the other at 3,000 searches a
second on 3 cores. The last two ran at the same time, at 2,500 each on the same 4 cores. The floors are estimates for warm
processor caches.

| | 0.1.0 | new store | 0.1.0 | now | floor |
|---|---|---|---|---|---|
| fetch | 91 | 196 | 81 | 63 | 12 |
| wake-ups | 81 | 36 | 47 | 51 | 10 |
| sockets, HTTP and the event loop | 129 | 111 | 113 | 117 | 35 |
| parsing and rendering | 63 | 59 | 64 | 61 | 8 |
| codecs, RPC, coordination and the shard service | 151 | 142 | 150 | 156 | 20 |
| query compilation | 33 | 28 | 37 | 34 | 6 |
| collector | 11 | 9 | 16 | 8 | 2 |
| **request path and fetch** | 560 | 581 | **508** | **490** | 93 |
| allocated kB | 128 | 117 | 148 | 135 | |

The whole process took 578, 626 and 639 µs with 0.1.0 in three windows, and 547, 603 and 634 now.

**The profile is flat, and its unit is the cache miss.** No method outside the kernel's system calls has more than 2%. Parsing
a body of 250 bytes takes 34 µs, about ten times what its instructions need. A node handles a search every 1.6 ms, and
other threads use its core in between. Removing instructions from such a path gains almost nothing.

## What was tried

| change | result | kept |
|---|---|---|
| decompressed records in a ring outside the heap, found by document, and one read for each hit | fetch 108 to 63 µs, in separate runs; the store's shared dictionary and cached frames had given 169 to 108 | yes |
| no regular expressions in routing and option parsing, encoded field names, a hash of the query's JSON | 25 µs in separate runs, and nothing in the simultaneous one | yes |
| results encoded on the pool thread | no gain; it keeps large results off the loop, for one more copy at each end | yes |
| a node counts only its share of `track_total_hits` | not measured by itself | yes |
| a fetch margin of 1.8 standard deviations instead of 2.4 | 28 hits instead of 30 at a fan-out of 2, and 40 instead of 50 at 10; computed | yes |
| no pause after one in which nothing arrived | not measured by itself | yes |
| waking the most recently used search thread | the comparison did not converge, so its gain is unknown; it also holds spare threads idle | yes |
| searches on the receiving thread | 9% at a moderate rate, none at saturation; see `search-isolation.md` | no |
| polling every 8 ms instead of up to 3 | 6,535 against 6,489, 6,564 against 6,892, and 7,623 against 7,786 searches a second | no |

Under overload the two versions differ more. Alternating on 4 cores, 5 s each, at 8,000, 11,000, 14,000 and 18,000 offered
searches a second, 0.1.0 served 3,796, 3,975, 5,551 and 4,120, and this version 5,541, 6,790, 7,786 and 6,368. That is
1.4 to 1.7 times, but it comes from cheaper refusals and a fuller use of the cores, not from a cheaper search.

**Wrong guess.** Separate runs showed 560 falling to 380 µs, and I believed it for half an hour. The machine's speed
had changed by that much. Only the simultaneous run is a comparison.

## What is left

- **Fewer nodes for each search.** A node request costs about 200 µs at both ends. A small index that one node serves whole
  would save more than everything above.
- **Fewer distinct stages.** A local request passes through `Rpc` and the network like a remote one, the query is encoded and
  decoded through method handles that each miss the cache, and a remote source is copied five times.
- **Large values** of whole-source hits are still read one after the other. At the real fan-out a node fetches about four hits,
  so the nodes already read in parallel.
