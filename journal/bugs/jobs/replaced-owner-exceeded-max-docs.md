# A replaced owner made a job exceed `max_docs`

**Found by** an independent tester. The owner of a throttled delete by query with `max_docs=100` was cut off for 4 s, while more documents began to match. The job deleted 114 to 124, in 4 of 4 runs. A kill of the owner gave exactly 100.

**Cause.** A batch named its job, but not its owner. After the link's repair, the former owner kept asking for batches until it got the new state. The new owner had read the cursors once, and spent the whole remainder on another stream.

**Fix.** Each batch carries the `startCount` of its owner, and the written primary refuses an older one. It checks that on the data loop, directly before the append. The new owner reads the cursors from primaries that have applied its assignment,
so each batch of the former owner is either in those cursors or refused. The field belongs to format version 5, so the fix starts at the finalization.

**Cost.** A batch has one more number. A client's write takes one more comparison.

**Test.** `JobScenarioTest.replacedOwnerWritesNoBatch` fails without the fix. The tester's script now deletes exactly 100.
