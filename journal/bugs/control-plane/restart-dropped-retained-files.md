# `forget` ignored the retained files of a node that had crashed again

**Found by** a review of the fix of R10. After a node with retained files had joined and crashed before its first report, `forget` removed it without `--accept-data-loss`.

**Cause.** The entry of retained files ended with the process that had reported them, because the next one can have another disk.

**Fix.** An entry that awaits an operator outlives its process, so `forget`, the automatic removal, placement and health keep seeing it.
The new process reports its files again, and only then can they be promoted. A permission to discard still ends with its process.

**Cost.** If the files were removed by hand, an operator has to discard their entry. The entry of a node that still runs 0.4.0 ends as before, because that node would not renew it.

**Test.** `RetainedFilesRestartTest`.
