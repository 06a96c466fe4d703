# What the prototype's ranges and sparse sets gave the kernel

A specialized prototype was 2.0x as fast as the kernel on the searches of `bin/bench-kernel`, and credited document ranges from all sort keys, sparse sets, and conjunctions that the
rarest term leads. Each was built and measured alone, as thread CPU time with the builds alternating in one process, in three runs on a loaded machine.
**Two copies of one build differed by up to 4%**, because each has its own compiled code, so a smaller gain is not resolved. That was learned by accident, from five equal builds.

| change | mix, µs, before | after | kept |
|---|---|---|---|
| field numbers in a flat table instead of a `HashMap` | 504, 505, 468 | 494, 502, 464 | no |
| the rarest clause writes the first set, and conjunctions inside a disjunction stay sparse | 494, 502, 464 | 491, 502, 462 | no |
| filters on later sort keys trim the span before any posting is read | 477, 528, 564 | 476, 529, 562 | no |
| with that, runs of 64 documents, and no less useful key before the points | 476, 529, 562 | 479, 535, 574 | no |

The second gave nothing on a conjunction of all words of a title either (802, 650, 752 against 789, 647, 772 µs): the kernel already started with the rarest term, and probed the others.
The last two rows are of shards that were merged to one segment. The code that was not kept is in the commits "Look field numbers up in a flat table", "Let the rarest clause of a conjunction write the first set", "Narrow a segment's span by its later sort keys"
and "Order segments by shorter runs, and by no less useful key".

**Why the prototype's gains did not transfer.** All passes over a span are under 10% of the kernel's time, because the first sort key has already narrowed it and a pass takes a vector for 512 documents.
The profile is flat: comparing range codes takes 8%, and nothing else over 4%. By phase, matching and counting take 24%, ranking 29%, term lookups 13%, statistics 11%, facets 10% and compiling 9%. A search that
was run twice took about 70% of its time in the second run, so prefetching more cannot give much either. The cost follows the 30 segments that a search visits, which only an index that a node's shards share would change.

A wrong guess: the profiler gave `HashMap.getNode` 10%. Those were the cache misses of the code around it, and the flat table only moved them.

The benchmark itself had a fault. It acquired readers once for 20 searches, and a store counts acquisitions as searches, so the shards had the large tails of a shard that is mostly written. The other figures on this page predate that fix.

## A cache of dictionary entries

With the corrected benchmark, two copies each of the kernel with and without a cache of each frequent term's entries in a group's files ran beside the kernel of 0.3.0.

| build | keywords, µs | by date, µs | mix, µs |
|---|---|---|---|
| the kernel of 0.3.0 | 674, 711, 711 | 161, 164, 163 | 513, 539, 539 |
| with the [statistics](live-statistics.md), first copy | 561, 598, 589 | 153, 154, 152 | 463, 488, 482 |
| second copy | 571, 608, 601 | 153, 159, 155 | 462, 488, 483 |
| and the cache, first copy | 555, 592, 584 | 138, 140, 136 | 450, 477, 472 |
| second copy | 552, 583, 579 | 136, 139, 135 | 446, 470, 466 |

The cache gives 1.03x, against 1.09x in its prototype. The tails still need their lookups, and a cached entry is three heap objects that are rarely in the processor's cache. It takes up to a 64th of the heap,
in objects that outlive their segments, and its cost to the garbage collector was not measured, so it was not kept. It is the commit "Keep the dictionary entries of frequent terms for each group".

## Searches outside the mix

These had far more headroom, because Lucene evaluated them or they read whole dictionaries.

| change | kind | µs, before | after | gain |
|---|---|---|---|---|
| The executor scores synonyms, as the union of their postings with summed bounds | `synonyms` | 8,836, 6,451, 8,197 | 1,063, 735, 928 | 8.6x |
| An automaton rejects terms by two bytes for each, instead of seeking | `fuzzy` | 50,776, 39,714, 52,404 | 28,468, 22,866, 33,453 | 1.7x |
| The filters inside a `function_score` run outside it, so its scorer keeps no state | `fresh` | 1,958, 1,486, 1,788 | 1,733, 1,232, 1,514 | 1.17x |

The three were measured together; each kind uses only its own change.
