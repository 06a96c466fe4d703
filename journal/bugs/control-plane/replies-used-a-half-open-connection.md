# Replies used a half-open connection

**Found by** a review of 0.4.0 (R75): a request to the master timed out after 30 s.

**Cause.** A lane kept sending on the first connection that it had accepted from a process, also after that process had opened another one.

**Fix.** A later accepted connection replaces an earlier accepted one for sending. The earlier one still receives until it is closed or idle.

Closing the earlier one reports no disconnect, because that would fail the calls on the new one too. A probe finds each lost call after 0.5 s.

**Tests.** `TransportTest.repliesOnTheNewConnectionOfAPeerWhoseEarlierOneIsHalfOpen` and `failsACallThatWasLostOnAReplacedConnection`.
