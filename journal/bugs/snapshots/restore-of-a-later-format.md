# A restore before finalization broke the rollback

**Found by** an independent test of upgrades. A cluster with format version 2 restored a snapshot of a cluster with version 3. After the rollback to 0.2.0,
every copy of that index failed, because its analyzer needed the later analysis rules.

**Cause.** A restore accepted every record that the build could read, whatever the cluster's format version.

**Fix.** A restore is a 400 that names `finalize-upgrade` if the record of an index or of the global state has a later version than the cluster. Those records are
written after all shards, so their version bounds that of the stores. Listing, deleting and sweeping still read every version.

**Cost.** Such a snapshot can be restored only after finalization.

**Test.** `RepositoryFaultScenarioTest.refusesToRestoreASnapshotOfALaterFormatVersion`.
