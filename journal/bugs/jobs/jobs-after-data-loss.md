# A live reindex swapped in outdated documents after a stale copy was promoted

An independent test of jobs found this.

**How it showed.** After `allocate_stale_primary` on the source, 100 of 100 later edits were missing behind the alias. After the same
command on the destination, 50 of 100 edits of the intact source were. The job reported no failure.

**Cause.** A stream's position is a sequence number, which a promoted stale copy assigns again. The owner's positions also stayed when the
destination's cursors fell. The last check compared only the counts of documents.

**Fix.** A job's definition holds the sum of the history IDs of each of its indices, which only the acceptance of data loss raises. The owner
compares them before each batch, at the end of each pass and before it moves the alias, and fails the job. That covers every kind of job.
Copying again from the start would not remove the documents that the source has lost.

**Cost.** The operator has to start the job again, even if nothing was lost. In format version 2 the definition lacks the sums, so an owner
notices only a loss during its own time.

**Test.** `SwapScenarioTest.swapFailsAfterDataLossIsAccepted`.
