# A snapshot in format version 3 made a shared repository unusable for 0.2.0

**Found by** an independent test of the operator's tools. After one snapshot by a finalized cluster, a 0.2.0 cluster could not list, take or restore its own snapshots.

**Cause.** Every record had the version of its writer, also the root, although no repository record had changed.

**Fix.** The root, index records, manifests and value tables stay in version 2. The root alone would not suffice, because 0.2.0 reads the others in a sweep,
and for the parent of a snapshot. It must not restore a later store, so the index record has no metadata, which is in a second blob of the cluster's version.

**Cost.** One more blob for each index of a snapshot. Release 0.2.0 refuses to restore such an index with a misleading reason, that it "was deleted while the snapshot ran".

**Test.** `MixedReleaseRepositoryTest` checks the versions. In one run outside CI, the released 0.2.0 and a finalized copy of that cluster took 30 snapshots of one index,
deleted each other's, and restored the expected documents after every sweep.
