# The values of an aggregation script were converted without a limit (L19)

**Found by** a test of the limits of a node.

**How it showed.** A script that returned one string of 30 KB a million times occupied a search thread 35 s after the search's timeout.

**Cause.** `ScriptValues.addValue` encoded and hashed each element without counting steps, which is also where a script is cancelled.

**Fix.** Each eight characters of an element count as a step of the script.

**Cost.** Such a script is a 400.

**Test.** `ScriptApiTest.countsTheLengthsOfTheValuesThatAnAggregationScriptReturns`.
