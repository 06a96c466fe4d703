# The WAL rewrite of a failed store was unbounded

**Found by** a code review.

**How it showed.** A copy whose store could not be opened read all its uncommitted operations onto the heap, and wrote them to the head of the WAL as one record. A long log could exhaust the heap.

**Cause.** The trimmer tests only a log's first unflushed entry, so positions must ascend. Several ordinary records would break that after a crash, or with an append between them.

**Fix.** Format version 3 adds `WalRecord.RewriteBatch`. Each batch names the position of its predecessor, and the entries move only with the last one, both in the running node and in a replay.
A rewrite whose read fails resumes at the next attempt, because starting again would append the same batches each time. The segments of a rewrite do not make the next one due, or a long log would be rewritten continuously.
A first version also excluded them from trimming, and the simulator found idle nodes that kept a long WAL.

**Cost.** One fsync for each megabyte. A cluster whose upgrade is not finalized still writes one record.

**Tests.** `LogRewriteTest`, and `WalRetentionTest.logOfAFailedStoreIsRewrittenInBatchesAndOnlyAfterOtherWrites`. A batch is a sixteenth of a segment, so the simulator's small segments use batches too.
