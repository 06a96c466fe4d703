# A late replica was removed as if its disk had stalled

**Found by** `SlowNodeScenarioTest.coldProcessesAreNotEvictedAfterARestartOfAllNodes`, after another change had shifted its timing. Two copies on a cold
node left the in-sync set, although the master had not marked that node as slow.

**Cause.** A primary asked whether a node was late only if the replica was silent. A node with a long queue keeps answering earlier messages, so
it was not silent, and its log reached the 5 s timeout of a stalled disk.

**Fix.** The primary also pings a node whose log has not advanced for 2.5 s.

**Cost.** Writes wait up to 30 s for such a replica, as they do for a silent one on a late node.

**Test.** The same one, unchanged.
