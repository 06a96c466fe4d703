# Retention marks snapshots, and proves its ownership by a token

**Problem.** A block-level clone of a cluster expired the original's snapshots; a test of that was expected to fail. Release 0.3.0 had three heuristics: a fingerprint
of each master's address and inode, 1,024 run IDs for each policy, and a boundary in the list of snapshots. A clone has the same inputs as a restart, so none can decide
before the original acts. They also stopped the expiry of all earlier snapshots after an ordinary move of a master.

**Decision.** Wait long enough for the original to act, and let only an operator resolve a conflict.

1. A retention reads the token in the repository, has the master commit a random successor, and stores that with its marks by one conditional write.
2. A cluster that reads a token that it has not drawn confirms that its state is current, and then stores the flag `contested` without marks.
3. A marked snapshot is deleted by a later retention, after two more scheduled times and two more snapshots of its policy.
4. A claim deletes the register, so all grace periods start again.

| option | why it was rejected |
|---|---|
| the token in the root, as first designed | Clusters of 0.2.0 and 0.3.0 that share the repository could no longer read it. The deletion from the root follows the conditional write, which is safe because it is a whole grace period after the mark. |
| one token for the whole repository | Unrelated clusters may share a repository. The register is named after the cluster's ID, which only copies share. |
| a token for each repository name in the state | Two names of one location, or a new registration, would contest the cluster's own token. The state has pairs of a token and its successor instead. |
| a new successor for each attempt | A deposed master's late write would look foreign, and a failing repository would evict the other tokens. The first successor of a token stays. |
| detection only in a retention | A clone with a faster schedule, or an original that has deleted its policy, would go unnoticed. The master also reads the register every 20 s. |
| a grace period by the clock alone | One jump of the clock would end it. |
| expiry without tokens before the finalization | It would have less protection than 0.3.0, whose fingerprints are gone. Nothing expires until then. |

Tokens alone would have been a regression in one realistic case: a copy that rehearses the upgrade, beside an original on 0.3.0, which never writes a token. So each retention also
checks that the scheduled snapshots since the previous one are among this cluster's runs or its last 64 ends. An outage that begins during a snapshot and outlasts 64 runs
therefore contests the repository too, which costs a claim and no data.

The limit of two deletions by age in one cleanup is deleted. By reading, it had bounded nothing, because each deletion started the next cleanup.

The fingerprints had also kept a copy from committing a snapshot that ran during the copy. Now the first commit stays, and it has every write that was acknowledged before the request.
The other cluster reports a failure instead of a success with foreign content.

**Cost.** Two more snapshots for each policy, one state version for each retention, and one read of each repository every 20 s. After a rollback of the masters or of the repository, expiry waits for a claim.

**Tests.** `SnapshotScenarioTest` runs the clone as a second simulation with the same seed on the same repository. Also `SharedRepositoryTest.reportsNoSuccessIfACloneOfTheClusterHasCommittedItsOwnUpload`
and `RepositoryIdentityTest.reportsAForeignOwnerTokenUntilTheRepositoryIsClaimed`.
