# What a cursor names

**Problem.** A cursor was a position: the sort values, the shard ordinal and the sequence number of the last hit. An edit changes the sequence number, a new index the
ordinal, a swap both, and the clock a recency score. Four finds (F11, K103, TA2, TA3) repeated or skipped hits with status 200.

| option | result |
|---|---|
| Put the index UUID in place of the ordinal | Fixes a new index and a swap, but not an edit |
| Break ties by `_id` | Rejected from reading. A sort by `_id` reads the stored record of every tied match, and leaves the kernel's rankers, so a cursor over a filter would read all its matches. `rescore` and `hybrid` have no sort keys, and `cursor` would order ties differently from `from` |
| Refuse a cursor if a tied hit has a later sequence number than the first page saw | A view counter would then fail most cursors |
| **Name the shown ties in the token** | Chosen. The order of hits stays as it is, and a search without a cursor runs the same code as before |

Nodes already rank from the first hit for each page. They now read the ID of each ranked hit, and return a hash of 60 bits in the tag that names the hit's ranking.
A hit with the hash of a shown one is not eligible in any ranking. The token also has each shown tie's collapse group, because an edit can replace that hit by another one of its group.
With `rescore` or `hybrid`, a score depends on the order of ties, so all shown hits are named.

**A swap fails.** The hashes could ignore the index, so that a cursor continues. But another shard count changes the scores, and another mapping the sort values, so that would be right only sometimes.

**The token is not authenticated.** A forged time would move the `now` of an alias filter that confines a credential. So `ShardSearchRequest` has a second time for those filters.

**Cost.** The token grows by 12 characters for each tie, or 24 with `collapse`. Two of 10,000 hits have the same hash with a probability below 10^-10.
The IDs cost about 3 µs for each ranked hit.

One node with 4 shards and 50,000 listings, 20 hits by price, one client that alternates between 0.4.0 and the new build, on a shared machine at a load of 50 to 130.
The figures are the medians of three runs, in ms.

| search | 0.4.0 | new |
|---|---|---|
| without a cursor | 1.61, 1.21, 1.18 | 1.61, 1.24, 1.12 |
| cursor, page 1 | 0.99, 0.85, 0.84 | 1.13, 1.00, 0.90 |
| cursor, page 10 | 1.04, 1.08, 0.97 | 1.67, 1.63, 1.58 |
| cursor, page 100 | 2.91, 2.84, 2.74 | 9.28, 8.94, 8.70 |
