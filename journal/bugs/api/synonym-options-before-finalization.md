# Two synonym options were called unsupported before the finalization

**Found by** trying each new index definition on an upgraded cluster that could still be rolled back. `format` and `ignore_case` got "unsupported options", although the changelog announces them.

**Cause.** An index of analysis version 3 did not read the options, so the check for unread keys refused them.

**Fix.** As for every other new option, the 400 names the analysis version and the finalization.

**Test.** `AnalysisVersionTest.refusesALaterComponentInAnIndexOfVersion3`.
