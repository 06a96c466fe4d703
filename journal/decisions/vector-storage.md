# Vectors as floats and one-bit codes in the segment

## Problem

A prototype had shown that a scan of one-bit codes beats a graph under filters. It rescored with 8-bit vectors and left the floats in the source, for a third of HNSW's bytes.
But OpenSearch's scores are those of the floats, `knn_score` is advertised as exact, and a stored format had to be final at once.

## What a segment stores

| option | bytes at 384 dimensions | verdict |
|---|---|---|
| 8-bit components only | 452 | A cosine is wrong by about 4e-4 (computed), and a vector such as `[1000, 0.1]` loses its small components. Kept as `compression_level: 4x`, which has approximate scores in OpenSearch too. |
| 8-bit components, and the floats of the final hits from the source | 452 | Not built. I estimated 30 µs to read and parse each vector: 30 ms for `k` = 100 on 10 shards, seconds for a script, and disk reads for large listings. |
| 16-bit components | 836 | Not built. It misses the size target too, and is not exact either. |
| **floats** | 1,600 | Chosen as the default. It misses the target of a third of HNSW's 1,585 bytes, which `4x` meets. |

## Where the codes live

A code needs a center: for embeddings that all point in one direction, the error of an uncentered code exceeds the spread of the similarities.

| option | verdict |
|---|---|
| derived on the heap, around the mean of the index | After each large merge and each restart, searches would scan 260 MB of floats a shard until the codes exist. |
| stored, without a center | Merges could copy them, but see above. |
| **stored, around the mean of each segment** | Chosen. A tail takes the mean of its first 64 vectors. A search prepares its query for each segment, in 1 to 1.5 µs. |

That is affordable only because a code is cheap. Lucene's `OptimizedScalarQuantizer` took 35 µs in the prototype; signs after a fixed rotation take 1.5 to 2.3 µs, so a merge simply computes them again.

The prototype rescored a fixed 100 candidates. RaBitQ's error term instead says for each document whether it can still be a hit, so the count adapts to `k`, the dimension and the data.
With 2.4 standard deviations, a scan had a recall@10 of 0.996 to 1.000 and scored 110 to 320 vectors. With 2.1 it has 0.996 to 0.999.

## Scores are reproducible

Lucene's `VectorUtil` adds its lanes with `reduceLanes`, whose order the Vector API leaves open for floats. A score could then change when the JIT compiles the method, and differ between copies, which breaks `search_after`.
The kernels fix the order of the additions, and a test compares them with plain Java bit for bit.

| dot product of 384 floats | ns |
|---|---|
| with a one-line helper that loads a vector | 277. The node's JIT options kept the helper from being inlined, so each vector was allocated. |
| without the helper, 16 partial sums that pass through an array | 89 |
| 32 partial sums, reduced by lanes | 36 |

## The shared index

It omits vectors, and a `knn` search runs on the shards. A copy would double the largest part of the memory, and `k` is defined for each shard. So no answer can depend on whether it serves.

## Price updates

The vector's text is a large value, so a patch omits it. Each copy used to read and parse it again. It now copies the row of the previous version if that is in memory; loading a 64 KiB block instead would cost more than parsing.
The primary still reads the text, without converting its numbers, because a full validation can need it.

## Left out

Vectors in nested objects need the best child of each parent and a rule for filters on two levels. They are refused.
