# The documented upgrade from 0.1.0 was never finalized

**Found by** an independent test of upgrades. The cluster stayed at format version 2, where a failed restore destroys the closed index.

**Cause.** The procedure was written for 0.2.0, which needed no finalization.

**Fix.** It has a fifth step, `finalize-upgrade`.

**Test.** `ClusterFixtureTest` now finalizes the cluster of each release, and checks its responses again.
