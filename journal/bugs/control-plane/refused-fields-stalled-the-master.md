# Refused fields stalled the master

**Found by** an independent test of the bound on the cluster state.

**How it showed.** With the metadata at `cluster.max_metadata_size`, bulks of documents with new fields delayed a failover by 11 s.

**Cause.** Each refusal measured the whole state twice, on the state loop.

**Fix.** Once a refusal has found the metadata within 1% of its limit, new fields of documents are refused without measuring, until a client changes the metadata.

**Cost.** The last 1% of the limit can be unavailable to dynamic fields. Explicit requests are still measured, and so are dynamic fields until an upgrade is finalized.

**Test.** `MetadataLimitsTest.fullClusterRefusesNewFieldsWithoutMeasuringAgainUntilItHasRoom`.
