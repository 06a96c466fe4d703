# A job continued after its credential was deleted

**Found by** reading. Deleting a leaked credential did not stop its delete by query.

**Cause.** A job was authorized only when it was planned.

**Fix.** The job stores its credential's name and hash, so a new credential of that name does not keep it alive. The master cancels the job in the state version that removes the credential, and refuses a start
that arrives later. The primaries refuse its batches too, because its owner can be cut off from the master.

**Test.** `ReindexScenarioTest.deletionOfACredentialCancelsItsJobInTheSameStateVersion`.
