# Sources apart from the index

## Problem

A listing has 150 KB, and three quarters of all writes change its price, status or bump time. Release 0.1.0 logged,
replicated and merged the whole source: 148 KB replicated and 1.2 to 2.5 MB written for a price update on two copies.
At a node's real rates 63% and 81% of searches were refused in two runs, and the log held 6 s of writes. A `_source`
filter saved no read.

## Compression

From a prototype. Cells are ratio / write µs / fetch µs / four-field fetch µs, each a median of three.

| | 0.7 KB | 17 KB | 150 KB |
|---|---|---|---|
| uncompressed | 1 / 0.2 / 0.2 / 3 | 1 / 2 / 2 / 20 | 1 / 20 / 16 / 159 |
| Lucene's stored fields | 2.0 / 13 / 19 / 22 | 1.35 / 105 / 40 / 80 | 1.4 / 1,030 / 266 / 513 |
| LZ4, each source | 1.06 / 2 / 0.4 / 3 | 1.3 / 31 / 6 / 25 | 1.4 / 253 / 48 / 183 |
| Zstandard, 64 KB blocks | 3.2 / 4 / 67 / 69 | 1.9 / 61 / 92 / 101 | 2.0 / 790 / 190 / 353 |
| Zstandard, each source, with a dictionary | 3.1 / 5 / 1.3 / 5 | 2.1 / 133 / 26 / 56 | 2.1 / 788 / 194 / 413 |
| **head and large values** | 3.1 / 6 / 1.3 / 2 | 1.9 / 96 / 31 / **2** | 2.0 / 445 / 147 / **3** |

What did not help: LZ4; block compression; and a dictionary or level 3 for large values, which made them at most 16%
smaller for up to 2.5 times the write time.

The prototype found sixty dictionaries twice as slow to fetch from as one. The store nevertheless trains one for each
shard and embeds it in each segment, because a file then depends on no other, and nothing has to distribute a dictionary.
Segments with equal dictionaries share one instance, and a merge copies their heads without compressing them again.

That had two costs. A merge trained a new dictionary whenever it included the oldest segment of a shard with over 8,192
documents, because it compared the documents with the capped number of samples; training and compressing again were 28 µs
of each write on `market`. And Zstandard loads a dictionary's tables whenever the previous call used another one, so a hit
took 4 to 5 µs. The shards of an index on one node now adopt one dictionary, which each segment still embeds.

## Naming a value

| option | verdict |
|---|---|
| by the sequence number that wrote it, equal on every copy, as the prototype proposed | Each copy converts 0.1.0's segments at its own time, and a catch-up skips versions, so copies would disagree about the names. |
| a byte delta against the previous source | About 50 bytes for a price, but a catch-up does not know which bytes its target has, and the primary must read what it compares. |
| **by length and SHA-256 in the log, and by file and offset on the disk** | Chosen. An update, a resent listing and a catch-up are one form, which an unconverted copy resolves by searching its previous source. The policy for what is large can change without a migration. |

A patch therefore carries the whole head, about 0.7 KB, and there is no chain of deltas. The primary omits only values
that the previous version omits too. So its store has every value of an unapplied patch, and a get needs no history.

The reference on the disk is the offset in the file that the value was first appended to. Only a file that the garbage
collection wrote needs a table, so a commit writes no index of values, and a restart loads none.

A resent listing would have kept a corrupt value, since its digest matches. While a store has known damage, a write of
the whole document therefore omits nothing.

## Garbage

Liveness comes from a scan of the live records' headers, which are under 1% of the bytes. A counter only decides when to
scan, so an error in it cannot drop a value. In the prototype, limits of 10%, 20% and 33% rewrote each value 3.8, 1.65
and 0.8 times.

## Bytes written

The target was 100 KB for each write on a copy, with 76% price updates and 24% uniform replacements. Each row is one run on
two nodes with 8,000 listings, and includes the changes above it.

| change | KB for each write |
|---|---|
| release 0.1.0 | 535 |
| patches and value files, with a garbage limit of 20% and 16 files a shard | about 126 |
| a limit of 25%, and 32 files a shard | 113 |
| the log reuses its segments, and replaced files are committed away sooner | 78 |

The first guess was that the garbage collection wrote too much, and it gave only a tenth. The bytes of each thread showed
the rest: the log filled a new spare segment with zeros whenever it started one, and then deleted the segment that it
could have reused. Every byte of the log had always been written twice. The kernel's `write_bytes` was no help, since it
reported over 100 KB for a price update whose write calls had 4 KB.

Replaced files stay on the disk until the next commit. With a commit due only at 32 MiB of them, 16 small copies grew from
143 to 320 MB under updates. With 2 MiB and 5% of the store, small listings peak at 1.5 times their loaded size.

## Small listings

Reading a head with a system call and decompressing it tripled the time of the fetch phase, which had read mapped,
uncompressed sources. Keeping the heads in the block cache would have saved only the system call, the smaller part. A
direct-mapped cache of decompressed records saves both. These are CPU seconds for 1,000 operations of the `market` profile,
in three rounds with all builds running at once on a busy machine, so only a difference in every round would mean much.

| | round 1 | round 2 | round 3 |
|---|---|---|---|
| release 0.1.0 | 1.33 | 1.37 | 0.83 |
| without the cache | 1.43 | 1.42 | 0.83 |
| with the cache | 1.29 | 1.36 | 0.90 |

## Reading a whole source

With the files dropped from the page cache, whole-source hits read 33.9 GB from the disk for about 7.4 GB of values. A listing's four
values are adjacent, and reading them one after the other looked sequential to the kernel, which then read ahead. One read for each
run of adjacent values brought that to 3.5 GB for about 3.8. I had also blamed serial reads for a p99 of 1 s, but it is the same with
everything cached, and reads and decompression are only a fifth of the nodes' CPU time there. It appeared in seven of nine runs
with a warm-up of 3 to 5 s, also on warm nodes, and in none of five with 20 s or more. So it is most likely the backlog of the load
generator's own cold JVM.

## Left for later

Each copy compresses a new value itself, and the log has it uncompressed. Compressing once on the primary would halve
the log's share of the bytes written. An update also indexes the whole document again; see
[the overlay that was tried](column-overlay.md).
