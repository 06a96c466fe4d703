# A second live reindex hid a half-filled index of a snapshot

**Found by** an independent tester; release 0.4.0 has it too. A snapshot copied an empty index, which a live reindex then filled. A second one started from that index before the snapshot ended. A restore gave the alias 0 of 50 listings, with a 200.

**Cause.** A snapshot reads an index's part in a swap at its end, and the second job had overwritten the phase `FILLED`.

**Fix.** The second job is a 409 while such a snapshot runs. A further field in each index's metadata would avoid that, but two live reindexes within one snapshot are rare, and the refusal loses nothing.

**Cost.** That job has to wait for the snapshot.

**Test.** `AbandonedDestinationTest.secondLiveReindexWaitsForASnapshotThatPrecedesTheFirst`. The second job of the tester's script is now a 409.
