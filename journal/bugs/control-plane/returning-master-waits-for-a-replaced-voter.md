# A returning master waits for a voter that was replaced (open)

**Found by** a Raft simulation of five masters.

**Symptom.** While one master is down, so many of its witnesses are wiped that no read quorum remains, and another master is replaced by an empty one at a
new address. The first master returns with its own disk, and never votes. The other four keep committing, but the replaced voter still counts, so
they are four of six and tolerate no further failure. Nothing is lost.

**Cause.** Without a read quorum, the master must poll all voters, including the replaced one. The leader removes that voter only after every listed master has
caught up, including the returning one.

**Tried.** The leader removed the voter as soon as each listed address had one. The master was then admitted, but still did not vote: its first mark must reach a
write quorum of its previous witnesses, or all of its previous voters. Leaving the removed voter out of those is unsafe. That voter can be running behind a partition, and
with witnesses that missed the mark it would confirm an old disk as current. A fix must therefore change both the rule for removals and the rule for marks, and the
random simulations replace no master at a new address, so they would not check it.

**Remedy.** Restart the waiting master with an empty data directory. It replaces its predecessor, and the replaced voter is removed.

**Test.** `ReplacedVoterTest.votesWithItsOwnDisk` is expected to fail. `votesAfterARestartWithAnEmptyDisk` checks the remedy.
