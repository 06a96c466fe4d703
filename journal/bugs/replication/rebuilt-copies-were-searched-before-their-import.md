# Rebuilt copies were searched before their import (R51)

- **Found by:** the project's own measurements. The method is in `docs/internals/background-work.md`.
- **How it showed:** The rebuild of 60 copies among three survivors raised search p99 from 116 to 2,007 ms. Searches were refused until 20 s after the cluster was green, and stayed slow for 55 s.
- **Cause:** A copy got searches as soon as it was in sync, on its own unmerged segments. Those took 41% of the search threads' time, and the searches' CPU time doubled.
  That saturated the nodes, so the budget slowed the imports that would have ended it.
- **Fix:** A response says whether its node has copies that wait for their import. A coordinator prefers the other copies of the shards that became active on that node, until it reports none.
  An import is routine work until a search needs it, so on saturated processors it takes a third of its former share.
- **Cost:** A byte in each search response, in format version 5, and a volatile read to compute it; not measured. The only old copy keeps all of its shard's searches until the import ends.
- **Tests:** `RebuiltCopyRoutingTest` and `ArrivedCopyImportTest`. No test shows the remaining miss, because no test asserts speed.

## Each change

Each row is one run from the same files. The host stole different amounts, so only the shares of CPU time compare well, and the gain of the second change alone is not known.

| code | stolen cores of 8 | search p99 before and during the rebuild, ms | refused during it, and in the next 30 s | searches' cores in those 30 s | profile samples on the shards' own indexes, and on shared ones |
|---|---|---|---|---|---|
| before | 0.6 | 116; 2,007 | 10,407; about 3,000 | 3.6 to 4.0 | 2,177 and 2,377, on the search threads |
| before, again | 0.4 | 99; 1,638 | 6,328; about 700 | 3.0 to 3.5 | |
| the routing | 1.0 | 418; 1,606 | 2,633; 0 | 1.9 to 2.1 | 490 and 2,398 |
| and routine imports | 0.3 | 68; 188 | 0; 0 | 1.7 to 2.0 | 39 and 1,359 |
| and a report that can follow the activation | 2.0 | 410; 1,851 | 7,078; about 3,000 | 1.8 to 2.1 | |
| the same, again | 0.6 | 50; 142 | 0; 0 in 8 s | 1.6 to 1.7 | |

The last change covers a coordinator that had sent the node no search for 5 s when the copy became active. It was found by reading, and has no measured gain.

## What failed

I expected that searches also fell back to the shards because each import made the shared index forget its recent subsets of shards. I kept them across imports, and counted the searches that this saved.
It saved none, and was removed: under 20 searches of a whole rebuild fall back for a new subset.

## What is left

On a quiet host, the rebuild adds 1.7 cores to the 3.0 that three nodes of two cores use: 0.6 to send, receive and open the copies, 0.4 for imports and merges, 0.3 for the optimizing compiler, and 0.15 for the sources' commits.
The two nodes that every search needs then use 1.7 to 1.8 of their cores. Under overload, hedges and the avoidance of silent nodes still send searches to unimported copies.

Not tried: pacing file copies by idle processors, which would trade the time with one copy for latency, and delaying a copy's entry into the in-sync set until its import, which would do the same.
