# A force merge delayed its shard's commits and file copies

A code review found that one flag excluded commits during a force merge, so a file copy from that primary, and the trimming of the WAL, waited for the whole
merge. The simulator confirmed it. The store already commits during its own merges, so `StoreDriver` now tracks the two separately, and answers a force merge
after the next commit that starts. A file copy that starts during a force merge sends the unmerged files.

`FileCopyTest.fileCopyDoesNotWaitForAForceMergeOfItsSource` shows it.
