# A paused witness got a message for each commit

**Found by** `PublicationScaleTest`, when its paused node happened to store marks.

**Cause.** Each write sent its mark to every witness, and cancelled the remaining calls once it had a quorum. Nothing counted the unanswered ones.

**Fix.** `MarkSender` counts them. After three, a witness gets one mark every 3 s until it answers. A write that has no quorum after 0.1 s still sends to all, so no commit waits for that interval.
In 80 commits, a master sent the paused node 48 messages, and now sends under 20.

**Tried.** Calls stayed pending, with at most four for each witness. The RPC layer probes a peer that has a late call, so the leader still sent 29 messages. A call now ends 50 ms after its write.

**What remains.** `PublicationScaleTest` still pauses a node that is no witness, and bounds the messages of each sender. A paused witness gets 20 or 21 from each master there. Three are marks, and the others are the lease queries and probes of failure detection, whose number does not depend on the commits.

**Cost.** A commit that needs a witness that has just resumed waits 0.1 s, once. A witness that always answers 50 ms after the quorum stores fewer marks, which no read quorum relies on.

**Test.** `PublicationScaleTest.pausedMarkWitnessGetsFewMessages`.
