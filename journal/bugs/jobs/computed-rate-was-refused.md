# A computed `requests_per_second` was refused

**Found by** the [independent check](../../decisions/independent-check-of-0.5.0.md). Python prints `1 / 45` with 18 decimals, and the 400 said that the rate must be greater than 0. Release 0.4.0 has it too.

**Cause.** The parameter's pattern allowed 15 decimals.

**Fix.** It allows 30, at no cost.

**Test.** `JobRateTest`.
