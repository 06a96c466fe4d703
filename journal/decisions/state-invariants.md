# Where the invariants of the cluster state are checked

**Problem.** Several bugs (O3, O6, C7) committed a state that broke a rule, because the rule was checked on one path, or on an outdated state.

**Decision.** `StateInvariants` checks every committed version in the simulator, in scripted scenarios and in random runs. The state changes only with a version, so that covers every step.

| subject | rule |
|---|---|
| aliases | No name is both an alias and an index, an alias has at most one write index, and both lookup tables equal the indices. |
| copy limit | No version raises the number of copies beyond the limit. |
| zones | A data node joins only in a declared zone, and no copy is added to a zone that has its share. |
| blocks | A replaced index has a write block and no alias, and its successor inherits its blocks. A read-only index keeps its aliases, and is not deleted. |

**A wrong guess.** The copy limit and the zones looked like properties of one state. They are properties of a change: a forgotten node lowers the limit, a returning zone lowers the share, and a restore can replace `cluster.zones`.

**Not on the master.** The copy limit sums over all indices, and a zone's share counts all nodes, so neither costs time in proportion to the change without further counters in the state. The alias rule does, and `AliasUpdate.validateAliases` already applies it on the master to the changed names.
A violation in a reconciliation also has no request to refuse, and dropping that version would block the failovers in it. No cost was measured.

**Limit.** A rule is tested only as far as the workloads reach it. `StateInvariantsTest` shows that the checks fail on bad states.
