# Full disks

## Problem

Release 0.1.0 admitted writes until the disk was full. On 400 MiB disks, a flush then failed, the store closed, and 37 of 38 searches
were partial. With no free byte, the WAL's retries looked like a stalled disk, so the master took both nodes offline. Deleting an index
freed nothing, because the deletion waited for a WAL record, and a restart failed when it rewrote the node's boot record.

## Who refuses

| option | outcome |
|---|---|
| The master sets a block on the index, as OpenSearch does | Protects nothing while there is no master, and one full node of 400 would block all shards of its indices. |
| Remove the full replica, and keep writing | Trades a visible 429 for a silent loss of redundancy, and does not help a full primary. |
| **The primary refuses if its own node or a required replica's is past the watermark** | Chosen. Replicas report it in their acknowledgements. |

## What was not enough

The first version compared only the free bytes with the watermark. On two 400 MB disks under bulk writes, the refusals began with 4 MB
free, and the stores still had to write what they held in memory. Four of them failed, and the index was red. Counting the operations
that await a commit as used space fixed that: the first refusal came with 137 MB free and 129 MB to commit, and the disks ended at the
watermark with every count complete. At the flood stage the stores commit and the WAL shrinks, so writes resume in steps until the
watermark itself is reached.

For restarts, a reserve file would cost every node its size and need a rule for releasing it. Instead, the two small files that a start
rewrites keep the temporary file of their next version allocated. On a copy-on-write file system an overwrite needs new blocks, so that
does not help there.

With the disks then filled to the last byte, both data nodes were killed and started twice. The cluster was green each time, all counts
were complete, and deleting an index made writes succeed again.

## Large values

That test had no large values. A replay appends them again, so a copy that had any failed at each start until space was freed.
Truncating the uncommitted end of the value file frees about what the replay needs, but any other shard can take those blocks
first, and a logged operation may never have been applied. So a value that cannot be written also stays on the heap, where reads
find it, and counts as a part of the tail. Flushes and commits are refused until it is written.
