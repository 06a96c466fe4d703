# Two runs of `force-master` on one backup chose the same term

**Found by** a code review, and reproduced in a unit test.

**Symptom.** Both recoveries gave a shard the same primary term. Copies take logs with equal terms for one history, so a copy with writes from the first
recovery could not be told from one with writes from the second.

**Cause.** The new term was the clock in seconds, or the old term plus a million if that was more, which is the same in each run. That applied for 11 days
after an earlier `force-master`, and for years after about four successive restores, because each adds up to 2^30. Mapping versions had the first problem too.

**Fix.** The clock counts in milliseconds. A term then stays ahead of it for 17 minutes after a `force-master`, and restores alone pass it only after
more than 1,600 of them.

**Still open.** A restore of a snapshot that was taken after a `force-master` puts the term up to 12 days ahead of that `force-master`. Two further runs
within that time, on one backup that has the restored index, choose the same term. A master of 0.2.0 still counts in seconds.

| alternative | why not |
|---|---|
| add the clock to the old term | A later recovery from an older backup gets a lower term than the earlier recovery. |
| count in a unit that outruns a restore within a second | Terms exceed 2^53, which JavaScript clients round. |
| ask the data nodes for their terms | The node with the highest one can be offline. |

**Test.** `RollbackTest.secondRollbackToOneVersionPassesTheTermsOfTheFirst`. `secondRollbackPassesTheFirstSoonAfterARollbackAndARestore` is expected to fail.

**Cost.** After `force-master`, `_primary_term` has 13 digits instead of 10, so it does not fit in 32 bits. No format changes.

**In 0.4.0.** The open case was fixed later; see [Restores, swaps and `force-master` raised terms by unrelated rules](terms-jumped-by-unrelated-rules.md).
