# The status page was green too early, and hid or mislabelled conditions

**Found by** a review of the page of 0.4.0 in Chromium.

| how it showed | cause | fix |
|---|---|---|
| "green, no master" on a node that had just joined | A cached, empty shard map was combined with the lease and the master of a later time | A report is red unless the node also held the lease when it read the map's state |
| No warning for retained files or a replaying node | Only health listed them | The page lists them too, with health's text for retained files |
| A second failed master was a node "whose copies" are needed, without a remedy | All unresponsive nodes shared one warning | Masters have their own |
| 79 of 106 labels were duplicates | Shortened names were compared only within a group | Ambiguous labels get up to half of a column, and then their row number |
| "0 requests/s, 125 failures/s" | Failed items counted as failures, and the rate was rounded down | They have their own figure, and rates are rounded up |
| A wait of over 10 s was drawn at 10 s | The last bucket has no upper bound | The histogram's sum gives its mean |
| At 390 px, an explanation covered the filter for good, and a table broke words | No limit and no control | A height limit, a button and Escape; the table scrolls |

**Cost.** The page stays red for up to 2 s after its node has joined.

**Tests.** `StatusPageTest`, `StatusReportTest`, `OperatorRecoveryTest.copyThatReturnsAfterAnOverrideIsRetainedUntilAnOperatorChooses`, and the browser tests in `client-tests`.
