# Waiting steps of a deleted credential still took effect

**Found by** a review of the fix of [TO1](deleted-credential-changed-the-state.md). A write that waited for the master created its index, and `_claim`, `_cleanup` and a registration changed a slow repository. Before an upgrade was finalized, any request that waited for the master did.

**Cause.** The automatic creation named no credential, a repository's tasks passed no master, and format version 4 has no credential in a request.

**Fix.** The creation names the credential. The store of those repository tasks checks it under the state lease before each change, and a task that finds no lease runs again after the renewal.
The master also checks the credential of a conditional request, such as `confirm-stopped`. Before the finalization, the sender does the same before each attempt.

**What cannot be fixed.** An attempt of format version 4 that has already left its node is byte for byte that of a valid client, and a master of 0.4.0 executes it. The finalization ends this.

**Cost.** Those steps need the state lease, unless the client is the built-in `admin`. Before the finalization, a refusal after an earlier attempt is a 503, because that attempt can have taken effect.

**Tests.** `DeletedCredentialScenarioTest`, `RevokedCredentialTest`, and in `SnapshotScenarioTest`, `claimOfADeletedCredentialDeletesNoRegister` and `cleanupOfADeletedCredentialDeletesNoBlob`. `RevokedCredentialTest.masterOfAnUnfinalizedClusterRefusesADelayedMessage` is expected to fail.
