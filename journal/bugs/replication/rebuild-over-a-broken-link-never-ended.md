# A rebuild over a broken link never ended (C6, H11)

**Found by** two independent testers, who broke the link between a primary and the target of a file copy. The copy stayed `INITIALIZING` with 0 bytes, while writes passed through a relay.

**Cause.** Only the data and search lanes had relay candidates. The stream's messages arrived through a relay, so no copy was reported as failed either.

**Fix.** The recovery lane has candidates too. It takes a relay only while its link is broken, and not while it merely stalls, because a file copy stalls its own link and is much slower through a relay. A relayed chunk returns its buffer to the pool once it is encoded.
Choosing another target was rejected: a small cluster has none, and a catch-up would become a file copy.

**Cost.** Through a relay, a copy gets 768 KiB for each round trip, and its chunks are copied on the data loop. A recovery with overdue calls sends a few more probes. Not measured.

**Test.** `BrokenLinkScenarioTest.rebuildEndsDespiteABrokenLinkToItsTarget`.
