# Scripts differed from Painless without an error (S8 to S11)

**Found by** an independent test of 0.4.0. Each script was compared with OpenSearch 3.5.

**Cause.** Only the literal `params._source` loaded the source. A failed `matches` exhausted its matcher. The compiler took every object result for a `def`, and promoted no conditional
in a last expression or a member of a `def`. Objects of the library printed their class names. `subList` returned a copy, so `subList(...).clear()` changed nothing.

**Fix.** Any other use of `params` loads the source, or is a 400 where there is none. The rest follows Painless, and an object without a stable text cannot be printed.

**Cost.** A script that changes a `subList` now changes its list.

**Test.** `ScriptTest.computesTheResultOfPainless`, `readsTheSourceThroughAnyUseOfItsParams`.
