# A data node never found an elected master that its list lacked (TC3)

**Found by** an independent test of the documented addition of masters. A data node that still had the short list was paused for 12 s, and stayed offline.

**Cause.** After 3 s of silence a node sent heartbeats only to `--masters`, and followers do not answer.

**Fix.** It also sends them to the voters of its applied state. That has no cost once the lists are equal.

**Test.** `LeaseVoterChangeTest.dataNodeFindsAnElectedMasterThatItsListLacks`.
