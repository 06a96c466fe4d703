# The systemd unit allowed less time than a master's stop

**Found by** a code review. It was not run under systemd.

**How it would show.** In a slow stop of the whole cluster, systemd kills a master after 60 s while that waits for the other nodes. They then record no clean shutdown, and restart as after a crash.

**Cause.** A master's own steps can take 49 s, and its wait for the others 51 s more. Nothing compared `TimeoutStopSec` with that sum.

**Fix.** The unit allows 120 s.

**Cost.** A node that hangs in its stop is killed a minute later.

**Test.** `SystemdUnitTest.stopTimeoutExceedsTheLongestGracefulStop`.
