# The admission pool's minimum was 0 above 192 nodes

**Found by** reading the code after the run on 400 nodes. It was not shown on real processes.

**Cause.** `RequestFlow` divided the cluster's minimum of 192 requests by the node count, and rounded down. Above 192 nodes, a pool with a limit below 1 paused for up to 2 s after each request. At 100 nodes, the pools together guaranteed only 100 requests.

**Fix.** The division rounds up, so each node runs at least one request, and all together at least 192.

**Cost.** Under overload, the pools admit up to one more request for each node. The queue model's bounds for 40 and 400 nodes still hold.

**Test.** `RequestFlowTest`.

## The other rules that change with the node count

These come from a search of the production code for counts of nodes, peers and candidates, and from reading the matches. `n` is the count. No other quotient of a constant and `n` can reach 0.

| rule | dependence | at 3 nodes | at 400 nodes |
|---|---|---|---|
| `RequestFlow`, headroom of a limit | 4 to 256 requests / n, as a fraction | 1.3 to 85 | 0.01 to 0.64, so a limit can be below 1 and grows slowly |
| `RequestKind`, searches that are never overload | 256 / n, from 4 to 64 | 64 | 4, as from 52 nodes |
| `ProbeBudget`, rate and burst of link probes | 16 / peers, at most 1; the burst is 16 to 64 | full | 4% of the rate, burst 16 |
| `IsolationProbe`, `ReadinessHandler` | a majority of the probed peers, or half of the data nodes | | |
| `Publication.isLargeCluster` | over 32 nodes | no | yes |
| `MasterTerm`, interval of versions | 50 µs × n | 0.15 ms | 20 ms |
| `EarlyMarks`, early offline marks in a window | 3% of n, at least 2 | 2 | 12; 2 up to 99 nodes |
| `SlowNodeDetector`, slow nodes | n / 3, rounded down | 1; none below 3 nodes | 133 |
| `SlowNodeDetector`, other marks that prevent a host's mark | n / 10, at least 1 | 1 | 40 |
| `SlowNodeDetector`, marks for isolation | n / 2, rounded down | 1 | 200 |
| `SlowNodeDetector`, warm-up | no lateness mark while most nodes are cold | | |
| `ReachSurvey`, move of the mastership | silent online nodes count as reached unless they are most; a lead of one node suffices at any n | | |
| `WitnessSelector`, lease witnesses | the data nodes, at most 15 | 3 | 15 |
| `WitnessSet`, `WalWitnesses`, quorums of marks | by the number of witnesses, at most 9 | | |
| `CopyLimit` | `cluster.max_shards_per_node` × data nodes | | |
| `ReplicaExpander`, `PlacementRules.getZoneLimit` | n − 1 replicas within the range; no zone limit once an index is on every node | | |
| `PlacementRules.keepsPartnersDistinct` | from 80 nodes, while 5 × partners ≤ n² | no | by the partners |
| `Layout`, `GroupPlanner`, `GroupSizing`, `LoadModel` | an index's nodes are at most n, and its groups hold at least copies / n; the mean load is 1 / n, as a fraction | | |
| `GroupReservations` | compares the lost copies with 2 × group size × n | | |
| `TargetSelector` | uses a quarter of the candidates, rounded up | 1 | 100 |
| `MovePacer`, highest rate of moves | 0.25 × n, from 20 to 100 | 20 | 100 |
| `SearchLoads`, searches that make a window count | 300 × n | 900 | 120,000 |
| `ClusterCondition`, strained cluster | over a tenth of the nodes are affected | 1 node | 41 nodes |
| `Rebalancer` | needs 2 nodes | | |
| `StatusCollector` | polls in batches of 20 | 1 batch | 20 batches |
| `Manifest`, local clusters | memory and processors are divided by the data nodes | | |
