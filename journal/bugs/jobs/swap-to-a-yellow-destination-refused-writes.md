# A swap to a yellow destination made every write of the alias a 503

**Found by** an independent test of [the inherited copies](swap-dropped-the-required-copies.md), which caused it. The source required `all` or 2 copies, and some replicas of the destination were unassigned. With `all` and a destination without replicas, the writes went from 3 copies to 1.

**Cause.** The inherited value was compared only with the destination's configured replicas, which `all` always fits.

**Fix.** The job is a 400 if the destination has fewer configured copies than the source's writes need, or if a required copy is unassigned at its start.
The hold and the move of the alias wait for the required active copies. Failing there would end a long job because of one restart.

**Cost.** Such a job, which 0.4.0 accepted, needs the setting on its destination. A job whose destination loses a required copy for good waits until an operator acts.

**Tests.** `LiveReindexTest.refusesADestinationThatCannotHoldAllCopiesOfTheSource` and `delaysTheSwapUntilTheDestinationHasTheRequiredCopies`.
