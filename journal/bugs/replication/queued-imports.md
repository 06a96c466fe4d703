# The JavaScript client's bulk helper aborted on an idle node

An independent test of clients found this.

**How it showed.** The helper sends five requests of 5 MB at once. A node with a heap of 1 GB refused one with a 429, and the helper stopped after 188,888 of 500,000 listings.

**Cause.** A request that did not fit the coordinator's memory was refused as a whole, and the helper repeats only single items.

**Fix.** Such an import waits in a bounded queue. A 429 for each item would have kept the helper running, but it drops an item after three retries.

**Cost.** The waiting imports can hold another eighth of the heap, and an overloaded node answers its first 429 later.

**Test.** `WriteOverloadTest.importsWaitForMemoryInABoundedQueue`.
