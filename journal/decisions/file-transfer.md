# The transfer of files

## Problem

A recovered gigabyte cost release 0.1.0 5.8 to 8.5 CPU seconds, so no throttle could be both fast and harmless. Chunks of 256 KiB
were copied seven times on their way through the heap. A file had one CRC-32, so a bad chunk was noticed at the end of its file, and
cost the whole file.

## Checksums

The store's existing checksums could not verify a transfer. Only index sections had block checksums. A value's checksum needs its
ID, which only a record knows, and values are 98% of the bytes.

| option | verdict |
|---|---|
| Compute a checksum for each chunk at the source | Protects the wire, but would copy a corrupt source. |
| Keep block checksums in the commit file | 1.6 MB for each commit of a 25 GB shard. |
| **A table at the end of each file, and of each committed prefix of an appended file** | Chosen. The stream that writes a file computes it. The source verifies before it sends, so the message that asked it to verify afterwards is gone. |

Commit files and the segments of 0.1.0 keep their CRC-32. Their block checksums are computed from the same read that checks it.

## CPU time

Two nodes on 4 pinned cores of a busy virtual machine copied 1.1 GB of uncached files at 128 MiB/s. The figures are CPU s/GB of the third
or fourth copy, both processes together. Each row is one run, and equal settings differed by up to 0.3 with the machine's load.

| step | disk threads | socket threads | data loops |
|---|---|---|---|
| direct I/O and pooled buffers, 1 MiB chunks | 1.48 | 1.59 | 0.68 |
| 4 MiB chunks | 0.99 | 1.04 | 0.39 |
| the same without the sync of each chunk (not kept) | 0.72 | 0.96 | 0.33 |
| the same with disk requests of 4 MiB instead of 1 (not kept) | 0.78 | 0.99 | 0.36 |
| 4 MiB chunks in huge pages | 0.59 | 0.89 | 0.29 |
| with requests of 4 MiB, and socket reads of 1 MiB (not kept) | 0.53 | 1.01 | 0.34 |
| and with `SO_RCVLOWAT` of 1 MiB (not kept) | 0.55 | 1.03 | 0.36 |
| and with chunks and requests of 8 MiB | 0.40 | 0.84 | 0.27 |

The chosen design has 8 MiB chunks in huge pages, requests of 1 MiB, and a sync for each chunk. On a later build, `bin/bench-file-copy`
measured 1.50, 1.38 and 1.41 in all, of which 0.12 is what idle processes use and about 0.2 is JIT compilation. A process's first gigabyte
costs 2.5. I had expected the receiver's wake-ups to dominate, but larger reads and a low-water mark changed nothing on loopback.

A fixed chunk of 4 MiB never finished on a simulated disk of 100 KB/s, because each call timed out. Chunks now start at 256 KiB, double
while they arrive within 0.5 s, and are at most a sixteenth of a second of the throttle's rate.

## TLS

| provider | CPU s/GB of the third and later copies | without JIT and idle time | the same with socket reads of 512 KiB, on a saturated machine |
|---|---|---|---|
| JDK | 2.45, 2.51 | 1.99, 2.10 | 3.39, 3.28, 3.20 |
| BoringSSL | 2.29, 2.39 | 1.87, 2.02 | 2.70, 2.70, 2.71, 1.69 |

BoringSSL was cheaper in every comparison, by 5 to 20%, and its second copy cost 2.7 against 4.7, because there is less to compile. Nodes
use it among themselves. The target of 2.0 is missed as a total. Kernel TLS was not tried.

## What slows the requests

Five virtual machines served 1,000 operations/s on listings of 150 KB. A script imitated one part of a copy at a time between two pairs
of them, for 15 s each, aiming at 110 MB/s. It is one run, in which the first phases overlapped the end of the warm-up.

| phase | MB/s reached | search p50 / p99 | write p50 / p99 |
|---|---|---|---|
| nothing | | 15.1 / 43; 15.2 / 53 | 33 / 79; 35 / 200 |
| network only, 8 MiB at a time | 46, 55 | 22.4 / 89 | 51 / 179 |
| network only, 256 KiB at a time | 48, 60 | 18.9 / 64 | 44 / 147 |
| network only, paced by the kernel | 46, 60 | 17.7 / 48 | 43 / 112 |
| disk only, a sync for each 1 MiB | 110 | 16.3 / 53 | 35 / 89 |
| disk only, a sync for each 8 MiB | 110 | 14.8 / 42 | 34 / 76 |

Large synced writes did not delay the WAL on these disks. The network did, and these links, which are tunnels on the same cores,
could not carry 100 MB/s at all. Pacing looked promising, so I tried `SO_MAX_PACING_RATE` in the product, alternating five times for 10 s
with copies at about 55 MB/s a node. Search p99 was 66 ms with the copies stopped, 157 ms without pacing and 148 ms with it. It was not kept.
