# A repository without a root could pass for a new one

**Symptom.** A repository that 0.2.0 had registered directly on a mount point lost its mount, and the next snapshot went to the local disk. A test of that was expected to fail.

**Cause.** The first snapshot created the root, so a missing root meant either a new repository or a missing mount. Five fixes had added evidence to tell them apart:
a marker file, two sets in the cluster state, a probe by the master, and inferences from ended runs and deletions. For 0.2.0, both cases had the same inputs.

**Fix.** The registration writes the root, and every read of a missing root is an outage. `MountCheck`, the two sets and the probe are deleted. A deletion in a bare mount point, which
changed nothing, used to count as finished, and now fails too.

| question | choice | reason |
|---|---|---|
| Is the root written before or after the verification? | After. | A refused registration would leave a root under the mount point, which a later unmount uncovers. |
| What about the marker of 0.3.0? | The first read converts it to a root. | It is positive evidence, and an unused directory of 0.3.0 then needs no step. |
| Where does the finalization check the roots? | In the REST handler. | The master does no I/O in a request. A flag in the state would bring back one of the sets. |
| Does the automatic finalization after a full restart wait too? | No. | The cluster serves no documents until then, and a backup mount must not cause that outage. The master logs the repository every 30 s, and its policies report it. |

**Cost.** An unused repository of 0.2.0, and an unused S3 repository of 0.3.0, must be registered again. A `readonly` repository without a root gives an error instead of an empty list.

**Tests.** `UpgradedRepositoryTest`, `RegisteredRepositoryFixtureTest` and `RepositoryIdentityTest`.
