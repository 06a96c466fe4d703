# A slow replica accumulated costly documents

**Found by** a code review.

**How it showed.** In a test, 20 documents of the highest indexing cost were acknowledged while a replica had indexed none. The first search on that
replica, or its flush, would have waited for all of them.

**Cause.** A primary bounded its own backlog by the estimated indexing cost, but that of a replica only by 20,000 operations.

**Fix.** `IndexingCostWindow` tracks the sequence number that is 4 GB of estimated cost behind the end of the log. Writes wait until each required replica
has applied it. A replica that has just joined is exempt until a whole window has been written, so that its replay alone delays no write. No message
changes: the primary repeats its empty append every 200 ms while it waits.

**Cost.** Costly writes run at the pace of the slowest in-sync copy. A replica that delays them, and applies nothing for 30 s, is removed. Throughput was not measured.

**Test.** `IndexingBacklogTest`. The simulator's documents have no cost, so 3,000 seeds also ran on a build in which each operation costs 256 MB or 2 GB.
None broke a safety check. In three, a write waited for a replica while the primary moved to a copy without the request IDs of that period, and got
`unknown_write_outcome_exception`; none did so with the bound disabled. That is [fixed](unknown-outcomes-during-a-relocation.md). One more seed failed a
liveness check of the master, with and without the bound.
