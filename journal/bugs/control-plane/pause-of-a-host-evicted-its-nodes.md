# A pause of a host evicted its running nodes

**Found by** the run on 400 nodes, which had 25 evictions of running nodes, and a tester of 0.4.0, who traced 9 of 13 evictions to the early mark.

**Cause.** The master knew a host's lateness only from its earlier pauses. A first pause of 0.6 s got early marks, and one of 1.1 s could exceed the timeout, which counts from the last heartbeat.
Two losses of one packet stalled a single node's connection for as long.

**Fix.** While most nodes of a host are silent, none is marked before 1.7 s (`SharedSilence`). Before an early mark, the master asks a single silent node on the state lane whether it still renews its lease (`LeaseRenewals`).

**Cost.** A host that has really failed is marked after 1.7 to 1.8 s instead of 0.6 s. See [the decision](../../decisions/noisy-hosts.md).

**Tests.** `NoisyHostScenarioTest.firstPauseOfAHostEvictsNoNode`, `threeLossesOfOnePacketEvictNoNode` and `briefPauseOfOneStarvedNodeCausesNoEarlyMark`.
