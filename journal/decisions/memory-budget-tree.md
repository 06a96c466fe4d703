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

**Not done.** The tree is still static. The heap and the `Limit`s belong to the process, and the engine reserves from nine classes that have no access to a
node, so injection would change about 60 files. `WriteAdmission` keeps its own counters, and `ResponseBudget` still polls the send queue every 5 ms, because
`Network` has no event for writability. No gain in speed was measured.
