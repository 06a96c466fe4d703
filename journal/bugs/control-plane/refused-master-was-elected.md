# A master that could not join was elected (C17)

**Found by** an independent test. A master with a mistyped zone became a voter and was later elected. Snapshots then never started.

**Cause.** Votes do not depend on the join, and a process that has not joined gets no state.

**Fix.** After about 6 s without its own join, the elected master offers the leadership to the online voters in turn. It still campaigns, because it can be the only one with the whole log.

**Cost.** One more election each time that it wins.

**Test.** `JoinRefusalTest.electedMasterThatCannotJoinHandsOver`.
