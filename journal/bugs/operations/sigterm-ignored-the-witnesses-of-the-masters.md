# SIGTERM ignored the witnesses of the masters (C3)

**Found by** an independent tester. A master and two of three data nodes got SIGTERM together, and no master was elected afterwards. An earlier fix made `check-stop` refuse that set, but the signal still stopped it.

**Cause.** The data nodes exited before the remaining masters had replaced them as witnesses of their logs.

**Fix.** A stopping node waits while the masters would lack their witnesses without it and the nodes that stop earlier, until the data nodes among those have recorded their shutdown, and for 1 s more. Without that second, 2 of 6 simulated stops still lost the master, because a follower learns of a commit late. `check-stop` uses the same condition.
Stops are ordered by the version of their announcement. An order by ID alone was rejected: a node can pass its last check before one with a lower ID announces.

**Cost.** Such nodes stop one after another. On real processes, four stops of a master and two of three data nodes took 1.7 to 2.0 s, and kept the master.

**Tests.** `RestartRulesTest.witnessThatTheMastersNeedWaitsForItsReplacement`, and `StopCheckScenarioTest`, which also stops every set that `check-stop` approves in seven clusters.
