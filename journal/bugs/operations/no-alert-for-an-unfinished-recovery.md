# No alert reported a copy that stayed initializing

**Found by** the list of contradictions of 0.4.0 (Z16).

**How it showed.** From reading: the runbook said that `WulanMissingCopies` means too few copies.

**Cause.** The rule counts only unassigned copies.

**Fix.** `WulanUnfinishedRecovery` fires after two hours with initializing copies and without green health. The 15 minutes of the other rule would report ordinary rebuilds of large nodes.

**Cost.** None.

**Tests.** `deploy/prometheus/alerts_test.yml`.
