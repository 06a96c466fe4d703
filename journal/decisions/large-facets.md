# Facets on fields with many terms

This continues [Facet execution](facet-execution.md) and [Exact terms facets](exact-terms-facets.md).

## Problem

On 1 million listings, `terms` on 100,000 sellers was 4 to 16 times slower than OpenSearch and `composite` 10 times.
`terms` on a unique field failed with a 400, and sellers ordered by an average came back in the wrong order, with an
error bound of -1. The test of that time had 22 words and few terms, so it showed none of this. There were three causes:

- A field with over 1,024 terms in a segment decoded every matched term to a `String`, in every request.
- Sub-aggregations ran for all buckets, though a node returns a few dozen.
- An order that counts do not bound asked for 65,535 buckets at once, chosen by count. A result that could not be proved
  grew to that limit too, and five parts of that size exceeded the limit of the merge.

## Options for identifying terms

| option | verdict |
|---|---|
| Global ordinals for each reader, as in OpenSearch | Rejected on paper: a shard has a new reader after every write |
| Cached 64-bit hashes as bucket keys | Rejected on paper: a collision would merge two buckets silently. Used for `cardinality`, which is an estimate, and which must not need the terms' bytes |
| One append-only dictionary for each index and field, and a lazily filled array from each segment's ordinals to its IDs | Built. A refresh costs only the tail's matched terms |

The dictionary is the tail's own class. It is a cache with a bound; one that outgrows the bound serves the running
searches, which pay for its growth, and is then dropped.

## Changes

Median milliseconds through HTTP, with `wulan bench features`. The machine had a load of 20 to 50 and the runs had
different warm-ups, so OpenSearch's time in the same run is given as the ratio. The changes of one row landed together.

| change | feature | before | after |
|---|---|---|---|
| Count by ID | `terms`, 100,000 sellers | 122 (0.3x) | 15.9 (3.1x) |
| Then count into an array by ID instead of a bucket table, and compare 8-byte prefixes of keys | the same; a unique field | 7.2 (3.4x); 14.2 (1.8x) | 6.5 (6.9x); 15.3 (2.6x) |
| Record the documents of late buckets, and replay those of the selected ones | sellers with a `terms` child | 124 (0.3x) | 33 (1.8x) |
| In key order, keep only each segment's first terms | `terms` by key | 45 (1.5x) | 2.8 (12x) |
| Filter by the range of the first source, in windows that double | `composite` of sellers | 242 (0.1x) | 8.5 (4.3x) |
| Intersect postings and count bits | `terms` on a multi-valued field | 26 (0.5x) | 4.2 (4.6x) |
| Plan `global` like a query | `global` with `terms` | 45 (0.3x) | 2.3 (11x) |
| Find a histogram's bucket in a table of slots | `histogram` | 13.2 (1.4x) | 3.4 (3.0x) |
| Give each range's documents to the children as a set | `range` with `avg` | 17.5 (1.4x) | 4.2 (4.3x) |

The last two rows include the executor's vectorized filters, which landed between the runs.

## Proving an order by a metric

The average, minimum or maximum of a whole bucket lies between those of its parts, and a sum is at most the sum of the
parts' bounds. So a node selects by the metric and reports the best value that it omits, and the proof by counts carries
over with that value as the bound. The first round's top values are too good, because they come from single parts. Requiring
only those keys would let others rise round after round, so the second round requires every key that the first one saw.

The bound travels in a component that format version 1 lacks. Refusing to encode it would have failed facets during an
upgrade, so a component can now be `droppable`. Without it, the coordinator grows the request as before.

## Bounding the cost

A limit of 8,192 buckets would have been faster, but 0.1.0 promised exact results up to 65,535, so that stays. Instead, the
coordinator stops when more buckets cannot help: if every omitted bucket has one document, only complete lists lower the
error, and each node says how long its list is. A unique field thus takes one round. A second limit, 32 MB of added results,
is estimated from the buckets already received, so it covers `top_hits` and nested `terms`.

A first round also leaves out buckets below half of the node's last top bucket, if that one is large enough that a top
term is 4 standard deviations above the cut. This was not measured alone.

## What failed, and what is left

- Calendar buckets were first cached in a hash table of time slots. It left `date_histogram` at 0.6x, and was replaced.
- `terms` of size 1,000 on sellers, and sellers by average, need a second round by their nature, and are about as fast
  as OpenSearch, whose one round is approximate. Keeping the first round's counts on the node would remove half of the work.
- A `date_histogram` under a range query on the same field reads every match. OpenSearch counts it from its point index.
- `terms` keeps about 30 bytes for each distinct matched term, so tens of millions of them in one request are a 429.
