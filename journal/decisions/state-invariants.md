# Where the invariants of the cluster state are checked

**Problem.** Several bugs (O3, O6, C7) committed a state that broke a rule, because the rule was checked on one path, or on an outdated state.

**Decision.** `InvariantChecker` applies `StateInvariants` to every committed version in the simulator, in scripted scenarios and in random runs. The state changes only with a version, so that covers every step.

| subject | rule |
|---|---|
| aliases | No name is both an alias and an index, an alias has at most one write index, and both lookup tables equal the indices. |
| copy limit | No version raises the number of copies beyond the limit. |
| zones | A data node joins only in a declared zone, and no copy is added to a zone that has its share. |
| blocks | A replaced index has a write block and no alias, and its successor inherits its blocks. A read-only index keeps its aliases, and is not deleted. |

**A wrong guess.** The copy limit and the zones looked like properties of one state. They are properties of a change: a forgotten node lowers the limit, a returning zone lowers the share, and a restore can replace `cluster.zones`.

**On the master.** We first kept the rules out of the master, because the copy limit sums over all indices and a zone's share counts all nodes. But only a change that adds copies needs those sums.
So the master applies the same `StateInvariants` to the changes of each request, and refuses a violation with a 500. Each rule is one for a change, so old data that breaks one still opens, and can be repaired.

| changes | on a violation |
|---|---|
| a request of a client, a job or a snapshot | It is refused, and nothing changes. |
| the conditional requests of nodes: joins, shard failures, recoveries | They are not checked, so no failover is refused. |
| a reconciliation | The rules for indices are checked, and a violation is logged and counted as a component failure. The components have read each other's changes, and discarding them would restart the timers of a failover. |

The check took this long on 400 nodes with 24,000 copies, as the median of 1,000 warm calls on exclusive cores:

| change | 10 indices | 12,000 indices |
|---|---|---|
| an alias | 11 µs | 5 µs |
| a new index | 16 µs | 510 µs |
| a reconciliation of all 12,000 shards | 54 µs | 97 µs |
| one request that changes all 12,000 shards | 5 ms | 11 ms |

The server's tests found one rule too strict, which the simulator had never reached: a staged index of a restore can be deleted although it is read-only.

**Limit.** A rule is tested only as far as the workloads reach it. `InvariantCheckerTest` and `MasterInvariantsTest` show that the checks fail on bad states.
