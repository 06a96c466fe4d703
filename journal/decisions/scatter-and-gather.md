# Scatter and gather

## Problem

A search covers 100 shards on 10 to 100 nodes. A message costs more than a small shard's search, the
slowest node sets the latency, and every shard must be accounted for exactly.

## One reduced result for each node

A node returns one result for all its shards. It cannot be split, which complicates hedging: the
shards of a silent node go to several other nodes, and the first node may still answer. The rule is
that a result is accepted only if none of its shards has been answered; otherwise it is dropped and
its node may be asked again. Results for each shard would avoid this, but would lose the shared bound
(246 against 181 µs for ten shards, see `array-search.md`) and multiply the reply.

When a shared search throws, the node repeats it shard by shard, so one corrupt shard fails alone.

## Choosing copies

I planned to cache covers for each routing version. A greedy cover takes one pass over the copies,
and has to react to load, preferences and failures anyway, so only the list of active copies is
cached.

The first greedy cover took shards in order and let load decide each pick. In a grid that mixes rows and
columns, and any mix contains one whole set anyway. With three zones the columns are ragged, and some nodes
were in nearly every cover. `ShardCover` continues from the neighbors of its last pick and prefers untouched
groups, which is a two-coloring where one exists. In the placement model, that change alone took the hottest
node from 41.5 to 27.4.

Load then matters only in the first pick, so that pick is made at the most congested node. At 400 nodes a
coordinator hears from a node about once a second, so it also tracks delay for each host. The gain of that
part was not measured by itself.

## How many hits a node returns

Documents are spread by hash, so a node's number of hits on the page is binomial. These counts are
computed for a page of 20, not measured:

| fan-out | fetch in a second round | fetch everything at once | quota (chosen) |
|---|---|---|---|
| 2 | 40 ranked, 20 sources, always a second round | 40 sources | 40 ranked, 30 sources, a second round in 1% |
| 10 | 200 ranked, 9 more requests | 200 sources | 90 ranked, 50 sources, 0.1 more requests |
| 34 | 680 ranked, 15 more requests | 680 sources | 170 ranked, 68 sources, 0.7 more requests |

The margins have since been lowered; see `request-path.md`. The count limit is divided in the same way: a node counts its
share plus 6 standard deviations, and is asked again only if it passed that while the sum is within `track_total_hits`.

A wrong guess costs one more request to that node. Equal scores defeat the guess, because the first
shard then holds the whole page; nodes with over a fifth of the shards therefore rank the whole page.

The readers for a second round expire by themselves, which saves a release message to every node. At
first they were kept for 1 s together with the fetched sources, about 12 KB a request that survived
every young collection. They now keep only the ranked hits, for 200 ms plus four times the latency.
A fetch that comes too late searches the node's shards again.

The random fault test found that a search which reached its `timeout` lost every shard: the other
nodes' readers had expired, and the repeated search started past the deadline. Later rounds now get
their own time.

## Hedging

Hedging on a request's age doubles expensive searches and, under overload, all of them. Hedging on a
node's silence does not, as long as the node answers other requests. At 400 nodes a coordinator has
about one request on each node, so silence is age again. The delay therefore follows the mean latency
of all nodes, with a floor of 50 ms.

With real processes, one search waited 6.4 s for a frozen node. Its hedge had been refused once by
the copy that was being promoted, and the shard then had no untried copy and one request in flight.
A shard whose requests are all stalled now asks its other copies every 50 ms, and a request ends when
the master marks its node offline. After that change, freezing one of four data nodes for 6 s under
500 searches a second gave a p99 of 27 ms and a maximum of 59 ms, with none partial (one run).

That retry was itself a fault at full size. A cold node had been given the hottest group, fell behind, and
ran out of its 2 GB heap within a minute. I have no heap dump. Two things in the code were unbounded: every
stalled search in the cluster asked the refusing copy again every 50 ms, and requests that waited for a read
lease counted toward no queue limit. The retry now backs off with the search's age, and lease waits are limited.

Hedging on silence still fed an overload. On 16 cold nodes with one core each, latencies of 8 s passed both the longest allowed silence and the age limit of 5 s, and the
fan-out rose from 8 to 13.5. Hedges now have a budget of 200, which each response refills by a tenth. The burst covers what is in flight to a stopped node, after which searches
avoid that node without hedging. Its effect on that cluster was not measured by itself.

## Overload

The first version only bounded each data node's queue. Past capacity that gave 499 partial responses
in one run: each search lost some shard, and the other nodes' work on it was wasted. Now a rejected
shard fails the search with a 429, and coordinators limit their concurrent searches by the delay that
requests spend in queues. Latency itself would be the wrong signal, since expensive searches and one
slow node raise it without any overload.

## Scroll and point in time

A scroll is a point in time plus `search_after` on (sort values, shard, `_seq_no`), so it shares the
search path. An ID that carries the position would need no state, but would change on every page,
and clients that reuse the first ID would loop forever. The opening node keeps the state instead.
