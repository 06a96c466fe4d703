# A reindex loses the version of an ID that is created again

**Found by** an independent test of the core. A listing was deleted by event 10 before a reindex, and created again by event 11 during it.
The destination got neither a document nor a tombstone, and accepted the late event 5. Sending event 11 to the destination repairs it. A live reindex is not affected.

**Cause.** The job lists the documents while the ID is deleted, and the tombstones when it is live.

**Open.** A version marker for every live document of the source was tried. It has the latest version, because the source no longer knows that of the delete.
So it refuses a replay of event 11 after a partial update with version 12, and the listing is lost. Copying the tombstones first as well needs another
order of `JobPosition`, and lets the tombstone of one source refuse the document of another. It was not built.
Nor was copying the documents that have changed since the job's start in the last pass: the job does not know which of them it has already copied, so it would write or count them twice.

**Tests.** `ReindexVersionTest.refusesALateEventOfAnIdThatIsCreatedAgainDuringTheCopy` is expected to fail. `acceptsTheReplayOfTheEventsThatTheCopyHasMissed` fails with the markers.

**Since release 0.4.0,** the open part is [fixed](reindex-missed-moved-documents.md).
