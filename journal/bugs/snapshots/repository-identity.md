# A repository was identified by its name

**Found by** independent tests of snapshots and under stress. The master deleted snapshots from an off-site copy that was registered under the
original's name, and refused to restore them. And with two names for one location, a snapshot could be deleted while it was restored.

**Cause.** The cluster state kept each deletion by repository name, also after it had ended, and the master took every match for an interrupted
deletion. The checks between restores and deletions compared the name too.

**Fix.** A snapshot is identified by its run ID, which is in the repository's root, so deletions and restores exclude each other under any name.
A deletion ends when the root has dropped the snapshot, or when the name gets another definition, and the master finishes only pending ones.
A restore carries the state version from before it read the root. It is refused if a deletion is pending or has ended after that version.

The simulator then found that a repeated registration can list an aborted snapshot again after its deletion has ended. The master
deletes such an entry again, because it has no content (`RepositoryFaultScenarioTest.deletesAnAbortedSnapshotThatALateRegistrationListsAgain`).

An ID in the root would not have helped: a copy has the same one, and looks exactly like the original after an interrupted deletion.

**Cost.** A deletion takes one more state change, in format version 3. With version 2, a copy still needs an unused name. A snapshot
cannot be deleted from the original while this cluster restores it from a copy.

**Tests.** `RepositoryIdentityTest` and `BackupComponentTest`.
