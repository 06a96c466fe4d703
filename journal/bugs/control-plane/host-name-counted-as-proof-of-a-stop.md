# A replacement under a host name counted as proof of a stop

**Found by** an independent tester. Three of four data nodes were cut off, and kept their leases. The host name of one was pointed to a new machine with an empty directory.
A write was then acknowledged, while the cut-off nodes returned the sold listing until the partition ended. Release 0.4.0 has it too.

**Cause.** The master counted a node as stopped once another had joined at its address. That holds for a bound IP address and port, but a host name can move.

**Fix.** Such a join is no proof if the master's process has seen the host name at two IP addresses, in lookups or as the source of a connection. The replaced node then counts like any offline node, and is forgotten only once no group lists it and its offline mark is acknowledged.

**A first fix failed.** It trusted no host name at all. The simulator's addresses are host names, and 17 of 5,000 seeds then stalled for good, each one that I read after at least half of the witnesses had got empty disks at once. P5 promises a recovery from that without an operator, unless the nodes have moved.

A second tester found that health did not report the resulting stall, because `WriteStalls` had its own copy of the old rule. That copy is deleted.
A third found that a host with a secondary IP address counted as moved, so sources are now compared only with sources, and lookups with lookups.

**Still open.** The new machine starts from a *copy* of the running node's directory, an IP address itself moves, or the master has restarted since the move, which it keeps only in memory. The former sends the same messages as a restarted pod that keeps its volume and gets a new IP address.
Treating each such restart as a move would make every crash of most nodes wait for `confirm-stopped`, which P5 forbids. A fix needs an identity of the disk that a copy lacks, in the join and the cluster state, and was not tried.

**Cost.** If so many lease witnesses fail at once that writes stall, an empty replacement no longer ends the stall if its host name has moved at any time since the master started. `confirm-stopped` does.

**Test.** `LeaseRuleScenarioTest.emptyNodeUnderTheHostNameOfAWitnessDoesNotReportForIt`, and `HostResolverTest`.
