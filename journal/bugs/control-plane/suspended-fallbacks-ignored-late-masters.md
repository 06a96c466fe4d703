# Suspended lease fallbacks ignored masters that became late

**Found by** reading the [fix for slow networks](slow-network-multiplied-the-lease-requests.md). It was not seen on real processes.

**Cause.** After the voters had outrun one fallback, only two rounds of silence ended the suspension. If the masters then answered 100 to 200 ms late, the node's lease had a gap in every round for up to 5 s, although the witnesses would have answered in time.

**Fix.** The node races the witnesses again whenever the voters lag one more round than in the last race.

**Cost.** One round of requests to the witnesses for each such increase. A delay of 50 to 100 ms is still not noticed, and makes requests wait up to 50 ms.

**Test.** `LeaseHolderTest.suspensionEndsWhenTheVotersBecomeLater`.
