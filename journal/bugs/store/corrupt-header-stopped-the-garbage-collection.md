# One corrupt record header stopped the garbage collection of a shard

**Found by** an independent test of 0.4.0 (D8).

**How it showed.** 20 MB of live values took 306 MB, and the errors named only a file offset.

**Cause.** Any value file can have a value of a record whose header is corrupt, so each collection failed until a file copy recorded the loss.

**Fix.** The collection of a sole copy records that loss itself. The error of a corrupt write names the ID from the index.

**Cost.** The large values of that document are collected, as after a file copy.

**Tests.** `LostDocumentTest.aCorruptHeaderNamesItsDocumentAndDoesNotStopTheGarbageCollection`.
