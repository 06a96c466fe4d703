# A failed replacement undid an acknowledged alias change (UJ1)

**Found by** an independent test of this round's fixes. After a failed restore onto a closed index, the operator added the alias to the restored index and removed it from the closed one. Both were acknowledged, and the alias existed nowhere.

**Cause.** `IndexReplacement.returnAliases` ran on every state change while the failed run was in the state, so it removed the alias in the batch that added it.

**Fix.** It returns only an alias whose version is still that of the restored index's creation. Acting only in the state version of the failure was rejected: that would still undo a change made before the failure.

**Cost.** If a client changes that alias during the restore and the replacement then fails, both indices keep it.

**Test.** `BackupComponentTest.keepsAnAliasThatIsAddedAfterAFailedReplacement`.
