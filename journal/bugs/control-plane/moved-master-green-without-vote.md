# A moved master reported green without a vote

**Found by** an independent test of the control plane. The moved master was restarted first and reported green. The restart of the
next one then ended the quorum.

**Cause.** It checked only that the configuration had its ID, although no leader knew its new address.

**Fix.** It is yellow, and says why, until it leads, follows a leader or has its new address in the configuration. The procedure
now moves that master last.

**Cost.** None.

**Tests.** `CopiedVoterTest.movedVoterReportsThatNoLeaderReplicatesToIt`.
