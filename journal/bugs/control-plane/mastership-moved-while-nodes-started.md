# The mastership moved while nodes started

**Found by** a review of 0.4.0, which counted seven elections in two full restarts (R75).

**Cause.** The leader compared a follower's count of reached nodes with its own at the same moment. While nodes start, a leader that is merely slower is behind at every moment.

**Fix.** It hands over only if it has still not reached the count that the follower had 3 s earlier.

**Test.** `NoisyHostScenarioTest.lateLeaderKeepsItsTermWhileTheNodesRestartInTurn`.
