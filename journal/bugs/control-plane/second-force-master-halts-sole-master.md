# A sole master halted after its second recovery from one backup

**Found by** an independent test of the control plane. The master stopped at its next restart, because its log was "older than a
witness mark".

**Cause.** Both recoveries numbered their log records alike, and the witnesses kept the higher marks of the first. A sole voter
never advanced its sequence past a mark.

**Fix.** A sole voter whose log named no witness at its start, as after `force-master`, reads the marks of its new witnesses and
continues above them. The clock cannot serve here, because a sequence number has 23 bits for the term.

**Cost.** None. The marks are read within about a second of the witnesses' joins.

**Tests.** `RaftDiskTest.soleVoterRestartsAfterItsSecondRecoveryFromOneBackup`.
