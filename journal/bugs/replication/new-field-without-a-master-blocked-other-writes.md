# Without a master, a new field blocked other writes (H4, H9)

**Found by** an independent test. One item with a new field made 853 of the 1,000 other items of its bulk request a 429. A slow script with a new field kept its document locked until its own timeout.

**Cause.** The patch waited for a master until the time of the request's last batch, so only one more batch ran. The script kept its lock during that wait.

**Fix.** A request with several items waits for half of its remaining time, and for the rest only if a master answers. Failing at once was rejected, because an election takes about 2 s, and clients see no error in one today.
A script's lock is released while no master answers, and the script then runs again.

**Cost.** Such a bulk request still takes half of its timeout.

**Tests.** `DynamicMappingTest.withoutAMasterTheOtherItemsHaveTheTimeForManyBatches`, `SlowScriptTest.releasesItsDocumentWhileItsNewFieldWaitsWithoutAMaster`.
