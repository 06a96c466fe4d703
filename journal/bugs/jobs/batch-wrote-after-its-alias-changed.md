# A running batch wrote under the former filter of its alias (R18)

**Found by** an independent test of 0.4.0. Up to 992 documents were edited after the new filter had been acknowledged.

**Cause.** Only the job's owner checked the alias, before each batch.

**Fix.** The node that runs a batch checks the job's scope, and sends the aliases and that state version with its writes. The primary then applies the rule of clients' writes.
A batch that is refused is repeated, so a change that only widens the alias still fails no job.

**Cost.** One check of the job's names for each batch. It was not measured.

**Test.** `JobScenarioTest.batchThatIsDelayedPastAChangeOfItsAliasWritesNothing`.
