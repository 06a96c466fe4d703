# `forget` ignored retained files (R10)

**Found by** reading, and shown by an independent test. `forget` removed the only node with 90 of 100 acknowledged documents without a confirmation, and health stopped naming its files.

**Cause.** The check covered only the in-sync copies of red shards. The automatic removal of a node whose address has a new disk had the same gap.

**Fix.** Both look at retained files. The command needs `--accept-data-loss`, and the automatic removal waits.

**Cost.** After such a node has lost its disk, an operator has to discard the entry.

**Test.** `OperatorRecoveryTest.nodeWithRetainedFilesIsForgottenOnlyOnConfirmation`.
