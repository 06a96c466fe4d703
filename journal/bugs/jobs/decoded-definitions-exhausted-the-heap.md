# The definitions of a few jobs exhausted the heap (O12)

**Found by** an independent test of 0.4.0. The eighth `percolate` job with 1.8 MB of empty objects ended the node.

**Cause.** The master limited the encoded size of all definitions. Decoded, these were 30 times as large.

**Fix.** A job states the estimated heap of its decoded parameters, and the master limits the sum to 64 MiB.

**Cost.** The check needs format version 5.

**Test.** `WriteByQueryTest.limitsTheDecodedSizeOfRunningJobs`.
