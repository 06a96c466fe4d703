# A returning master sent its mark to the previous address of a voter

**Found by** a code review, and reproduced in simulation with five masters. While one was down, its witnesses were replaced and another master moved. It never voted again.

**Cause.** Its first mark must reach its previous witnesses or all its previous voters, and `MarkWriter` kept the addresses that its disk had named.

**Fix.** Each retry takes a voter's address from the latest configuration in the log. The mark still goes to the same node IDs.

**Cost.** None. No record or message changes.

**Test.** `WitnessQuorumTest.absentVoterRejoinsAfterItsWitnessesWereReplacedAndAVoterMoved`.
