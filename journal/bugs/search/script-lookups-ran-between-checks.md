# Colliding hash lookups ran for minutes between two checks (S4)

**Found by** an independent test of 0.4.0. `values.removeAll(keys)` in a `bucket_selector` stopped a node for 42 s.

**Cause.** A lookup counted no step, although it visits every colliding key of another type. Small results were reduced on the event loop, with their bucket scripts.

**Fix.** Every lookup counts a step, and advances the next check of the CPU time in proportion to the size of its table. Charging 128 steps for each lookup, as the report tried,
would have refused ordinary scripts. A search with a bucket script is reduced in the pool.

**Cost.** A search with a bucket script changes threads once more. It was not measured.

**Test.** The case with `COLLIDING_KEYS` in `ScriptTest`.
