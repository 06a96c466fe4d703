# A live reindex moved a filter that reads a field which it had dropped

**Found by** an independent tester. An alias with `must_not: banned` was added while a live reindex with `source._source` dropped that field. After the swap, a confined credential saw the banned listings.

**Cause.** Only the plan compared the aliases with the dropped fields.

**Fix.** The owner repeats that check while writes are held, and the master lifts the hold instead of swapping if a filtered alias has changed since it began. No message changes, so this also holds before finalization.

**Cost.** A change of a filtered alias during the hold delays the swap by one attempt.

**Test.** `LiveReindexTest.refusesASwapThatWouldDropAFieldOfAFilterThatIsAddedDuringTheJob`. The change during the hold has no test.
