# Status page

## State version by node

The master knows each node's acknowledged version, so one request to it would do. That was rejected:
the page matters most when there is no master, or when a node is frozen and the master has not noticed.
The serving node polls every node instead, 20 at a time with 5 ms between batches, so that 400 sends
do not occupy the data loop at once. The result is shared by all viewers for 1 s. This was not
measured at 400 nodes.

Copy statistics grow with the copies, so only the targets of the listed recoveries are asked for them.

## Shard map

The routing is a separate response, built in a pool and fetched only when the state version changes.
It has one letter and one node index for each copy. A node-by-index matrix was considered, but 400 x 120
cells are mostly empty and cannot show a copy that has no node. Rows of indices with a column for each
shard fit 24,000 copies in 840 pixels on one canvas, and a lost node's copies stand out as runs.

## Slow-query log

It is written by the coordinator, not for each shard as in OpenSearch. A node searches its shards
together, so there is no time for a single shard, and one search of 100 shards would give 100 lines.
The default threshold is 1 s, not off, which needs the cap of 10 lines a second under overload.
