# A link delay of 2 s marked a host as slow (M1)

**Found by** an independent test with 126 data nodes. A host was marked 4 to 5 s after a single delay had ended.

**Cause.** `LinkProbe` reported the maximum of each path's last 20 round trips, so one late sample counted as 8 s of lateness.

**Fix.** A delay counts while it is among the last three samples, or while it recurs: both halves of the window have it, in separate runs.
Without the condition on runs, one delay of 3 s would count again while it crosses the middle of the window.

**Cost.** A link with rare losses is late for a smaller share of the time. The tests with 10% and 25% loss pass within their earlier limits.

**Test.** `CongestedHostScenarioTest.singleShortLinkDelayMarksNoNode`.
