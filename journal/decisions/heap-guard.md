# A guard of the heap that needs no estimate

## Problem

About 90 calls reserve memory by hand, and each omission ends the process. The tests of 0.4.0 found over a dozen. The coordinator then sent the same search to the next copy, so one request of 380 KB ended three nodes.

## The guard

`HeapMonitor` reads the size of the old generation every 1 to 10 ms while tasks run. Above 90%, `HeapGuard` makes each task that has allocated more than 1/256 of the heap wait at its next
cancellation check or reservation, and starts a concurrent collection. If over 85% stays and no task has allocated an eighth of the heap, a full collection follows, at most every 30 s
while the heap stays full. If over 85% still stays, the tasks within a factor of two of the largest fail with a 429, and the root budget refuses every reservation above
32 KB. The other large tasks wait for the next round. Small requests never wait.

| option | verdict |
|---|---|
| The heap after any collection | A young collection of G1 leaves the garbage of the old generation, so an ordinary heavy load would be refused. |
| The heap after a full collection | Exact, but G1 runs one only when the heap is already exhausted, and a forced one pauses a large heap for longer than a failover takes. |
| Notifications of the collector | They arrive on a service thread, and a humongous array fills the heap without any collection. |
| Catching `OutOfMemoryError` in the task | Any thread can get the error, and libraries swallow it. |
| A concurrent cycle, and then allocating until mixed collections stop compacting | Built first. With 60% of 128 MB live and replaced at random, it refused work in 11 of 12 runs: at 95%, G1 has no room to evacuate. |
| **A concurrent cycle, and a full one unless a task explains the heap** | Chosen. A runaway search costs no long pause, and garbage alone refuses nothing. The full collection is that of a class histogram, because the nodes' `System.gc()` is concurrent. |

Allocated bytes include garbage, so a long harmless task can fail before the guilty one. The next round then fails that one.

With the guard alone, and nothing more counted, the triggers of L4, L5, L7 and L8 ended no node. That of L12 still did, because its code ran as no task.

A guarded task costs 60 to 65 ns more, in three runs of a microbenchmark, and a check reads one volatile field.

Three nodes of 384 MB were overloaded with the profile `site` for 150 s, at 6,000 operations/s, on 10 cores of a busy machine. One run each:

| build | completed operations/s | full collections | of those, by the guard | times that the heap counted as full |
|---|---|---|---|---|
| 0.4.0 | 4,907 | 18 | | |
| with the guard, and the other fixes of that day | 4,867 | 11 | 3 | 0 |

## Retries

A rule for retries alone does nothing: a silent node is hedged after 50 ms, so a fatal search reaches every copy before the first node exits. A coordinator also cannot tell an exit for lack of
heap from `kill -9`, and a limit of two disconnects would fail searches when a zone fails.

So the monitor thread reports what a task has allocated to the call's sender, after each further 128 KB. That needs no cooperation of the task, and works inside a library call. A call with a
recent report is not hedged. If the task and the old generation have both grown by an eighth of the heap, and that is over half full, the report says that the call endangers the node. The loss
of such a call is a 500, which neither the coordinator nor a client retries. Every other loss is retried as before.

Only what the task has allocated since its last check counts, and a later report withdraws the danger; see [the bug](../bugs/search/failover-blamed-a-search.md).

To test this, a build was patched so that one search exhausts the heap inside the JDK, on a shard with three copies. With a first report after 1 MB, a coordinator without a copy lost one node in 3 of 3 runs. One that
ran the search itself lost all three in 4 runs, and a trace of a later run had its first report only after 50 ms. With 128 KB it lost one node in 4 of 4 runs.

One huge allocation gives no time for a report, so it [now fails only its task](failed-allocations.md). Two cases remain. A search that waits in a queue for 50 ms can be hedged before it starts. And a search of many shards reaches many nodes at once.
