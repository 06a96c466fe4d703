# A short outage of a repository failed a restore for good

**Found by** an independent stress test. A restore stayed red after S3 had returned 503 for 40 s, and after one response in five had been truncated.

**Cause.** Any failure restarted the shard from its first byte, and five attempts were over within 15 s.

**Fix.** `MonitoredBlobStore` reports the failures that can pass, and a transfer then repeats only its current step. A repeated write takes a new
blob name. A run waits for ten minutes without progress, with one clock for all of its shards on a node, so that a lost repository
fails them together. A missing blob counts as an outage if the root is missing too, as when a mount is gone. An upload checks at its end that
all of its blobs are listed, because it could have written some to the empty mount point. The master repeats a commit for ten minutes too, and the
registration of a scheduled snapshot for one.

**Cost.** A transfer from or to a repository that never returns fails after ten minutes instead of 15 s. Each upload makes one more listing.

**Tests.** `RepositoryFaultScenarioTest` and `BlobStoreTest.distinguishesABrokenConnectionFromAShortBlob`.
