# `check-stop` ignored the witnesses of the masters (C3)

**Found by** an independent test. The command approved the elected master and two of three data nodes. In 3 of 7 such stops, no master existed afterwards.

**Cause.** A voter commits only with all other voters or a write quorum of its witnesses, also to replace those witnesses. The check counted only voters and copies.

**Fix.** Unless all voters remain, it computes each voter's witnesses with the voters' own code, and requires a majority of voters with a write quorum.
SIGTERM itself does not wait for the replacement, so a stop that the check refuses can still end in that wait.

**Cost.** Such nodes have to be stopped in two steps.

**Test.** `RestartRulesTest.stopCheckRequiresAllVotersOrMostOfTheirWitnesses`.
