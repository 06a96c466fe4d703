# A node's reason for refusing the masters vanished between two heartbeats

**Found by** `JoinRefusalTest`, once other changes had moved its events.

**How it showed.** A running node refused masters that had lost a version, but its statistics named no refusal at some moments.

**Cause.** `HeartbeatClient.joinIfNeeded` cleared the refusal whenever the node was online in its own state, also without a master. That state is the one that the masters have lost.

**Fix.** Only a node that has a master clears it. It costs nothing.

**Test.** `JoinRefusalTest.mastersThatLostVersionsAreRefusedUntilTheirCurrentDisksReturn`, unchanged.
