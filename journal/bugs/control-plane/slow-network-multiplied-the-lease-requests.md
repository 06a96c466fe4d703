# A slow network multiplied the lease requests

**Found by** counting messages in `bin/simulate noise`.

**Cause.** A node asked all 15 witnesses whenever the voters took over 25 ms, also if its own host or the network was the cause. That is 180 requests a second instead of 33, and with 400 nodes up to 4,000 a second for each witness.

**Fix.** If the voters answer a round before the witnesses do, the node suspends its fallbacks for 5 s, unless the voters are silent for two rounds.

**Cost.** If most masters fail during a suspension, that node's lease has one gap of about 0.3 s.

**Tests.** `NoisyHostScenarioTest.slowNetworkAddsFewLeaseRequests` and `witnessesRenewTheLeasesOfASlowNetworkAfterAllMastersFail`.
