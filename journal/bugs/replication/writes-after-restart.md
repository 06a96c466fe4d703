# A restarted node refused all writes while one new index was unacknowledged

An independent test of client histories found this.

**How it showed.** With two of three data nodes down, an index was created and the third node restarted. It answered every write to an old index with a 503.

**Cause.** A new process knows of no acknowledged version, and asked the master only for that of the newest index.

**Fix.** A write that has to wait also asks for the version of its own index, which costs one request to the master.

**Test.** `IndexReplacementTest.writesToAnOldIndexWhileOnlyANewerOneIsUnacknowledged`.
