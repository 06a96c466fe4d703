# Restores, swaps and `force-master` raised terms by unrelated rules

**Symptom.** After a `force-master` and the restore of a later snapshot, two more runs of `force-master` on one backup gave a shard the same term. Copies
with different writes could then count as equal. A unit test showed it.

**Cause.** `force-master` took the clock or added 10^6, a restore added 10^6 and up to 2^30 at random, and a swap added 10,000. So a restore put a term up to
12 days ahead of the clock on which `force-master` relies, and the command then fell back to its fixed increment without a warning.

**Fix.** `PrimaryTerms.computeFirstTerm` serves all three: the time in epoch milliseconds, but at least 1,000 above the previous term. With a right clock, no
term is more than a second ahead of it. `force-master` refuses while a stored term, mapping version or generation is ahead of its clock, unless the operator
gives `--first-term`. Before, the master silently ignored a consent whose clock was behind the previous one.

| alternative | why not |
|---|---|
| `max(term + 1, clock)`, the first design | Wall-clock jumps are ordinary faults. With the clock behind the source's term, one failover of the source would end a live reindex, and a restored shard would get the very term that its source uses next. |
| refuse `force-master` until the clock is 1,000 past the stored term | It was tried, and refused the command for a second after each restore, in `RepeatedRestoreTest`. Two runs are always further apart than that second. |
| start a restore above the highest term of the whole state | Each shard would start 1,000 above the one before it, so 100 shards would end 100 s ahead of the clock. |

**Cost.** `_primary_term` has 13 digits after a restore or a live reindex. If the clock is behind a snapshot's term, two restores of it get the same term unless the
second replaces the first. That affects only compare-and-set tokens of a deleted index, which an index that is created again accepts too.

**Tests.** `BackupComponentTest.restoreSoonAfterARollbackPutsNoTermAheadOfTheClock`, `RollbackTest.refusesARollbackWhileAStoredTermIsAheadOfTheClock`, and
`OperatorRecoveryTest.forceMasterNeedsAFirstTermWhileAStoredTermIsAheadOfTheClock`.
