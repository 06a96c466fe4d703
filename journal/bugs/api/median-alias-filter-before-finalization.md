# An alias filter with `multi_value_mode: median` was stored before the finalization

**Found by** an independent test of a mixed cluster. Each search of that alias then failed on the nodes of 0.2.0.

**Cause.** The [check of new values](new-values-before-finalization.md) knew the new keys of a filter, but not this new value of an old key.

**Fix.** It also refuses that value in `gauss`, `exp` and `linear`. A comparison of the query parsers with those of 0.2.0 showed no further new option.

**Cost.** None.

**Test.** `UnfinalizedClusterTest`.
