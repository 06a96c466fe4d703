# A node in a crash loop was never rebuilt

**How it showed.** One of four data nodes was killed under writes, started after 15 s, and killed again as soon as it had joined. Four of eight shards had one copy for all 178 s of the run.
With `SIGSTOP` and `SIGCONT` in place of the restarts, the copies were rebuilt after the delay of 60 s.

**Cause.** A return of under 30 s without a catch-up continues the earlier failure, but `PlacementTracker` exempted every new process from that rule. So each start restarted the delay.

**Fix.** The exemption is gone. An operator who restarts a node twice within 30 s, before it has caught up, can start a rebuild, which the node's return cancels.

**Left.** A process that runs for over 30 s each time still restarts the delay, also if it never catches up.

**Test.** `FlappingNodeTest.onlyALastingReturnRestartsTheDelay`, with `restartsProcess`.

**On real processes,** the copies were then rebuilt within 76 s of the first kill.
