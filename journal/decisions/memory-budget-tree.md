# One tree of memory budgets

**Problem.** The heap had a static counter in `NodeMemory`, four `MemoryPool`s that each added to it, and a further counter in `BodyBudget`,
with two error messages for one condition. A primary that lacked update memory stopped all its writes and tried again every 10 ms.

**Change.** `MemoryBudget` is one tree: the root, and bodies, responses, aggregations, search state and updates below it. A budget has a wait
queue. Only the write that lacks memory leaves its shard's queue, and returns when enough is released or when its timeout nears.

| option for the wait | verdict |
|---|---|
| Stop the shard until memory is released | It would block small writes behind a large update; the polling had let them pass. |
| Notify only as many waiters as fit together | A notified write can expire without reserving, and the rest would then wait for a release that never comes. |
| **Notify every waiter that fits by itself** | Chosen. There is at most one for each waiting write, and a loser waits again. |

## One tree for each node

The tree was static at first, so the nodes of a simulation shared one, and a leak on one node could hide behind a release on another. `MemoryBudgets` is now the tree of one
node, and `NodeRuntime.getMemory` returns it.

| how the engine gets the tree | verdict |
|---|---|
| A parameter, as in the other modules | Nine classes reserve below Lucene's callbacks (token streams, comparators, stored records), so about 40 further signatures would carry it. |
| An inheritable thread-local value | A pool thread inherits the value of whichever thread first submits to its pool. |
| **A scoped value that the runtime binds to each thread of the node** | Chosen. It costs nothing for each task. The store's own threads get the tree of the thread that has constructed them. |

The `Limit`s stay static, because they are cluster settings and Lucene's clause limit is static too.

The writes on primaries are a second tree, with a share for each shard. Below the first root they would count twice on the node that also coordinates them, and their fifth of the heap is
what that root's 70% leaves free. They are refused instead of queued, because the coordinator already queues them.

A response that waits in a send queue polled it every 5 ms. `Network.awaitWritable` now reports when the queue has drained. No gain in speed was expected or measured.
