# A copied directory joined while its original had a state lease

**Found by** a code review, and reproduced in simulation. Two of three data nodes were cut off from the masters, and renewed each other's leases.
A copy of one of them joined after the timeout of 10 s. The master then counted the copy's state as that node's, so it could acknowledge changes and
removals while the original still served the earlier state.

**Cause.** The timeout existed because offline marks are never acknowledged when most data nodes move at once.

**Fix.** `MovedNodes` admits a data node at a new address one lease after half of the data nodes can no longer confirm the original's state: they have its
offline mark, have stopped cleanly, or are joining at new addresses themselves. The joining node does not count. So all nodes can still move at once, and
one copied directory is tolerated.

**What no design detects.** Copies of most directories beside originals that are cut off send the masters the same messages as a move of most nodes after a crash.
So does the copy of a cluster's only data node, whose original must serve without masters. Refusing them would make each such move need an operator.

**Cost.** A data node that moves after a crash does not join while it and the absent data nodes are a majority. Starting or forgetting those ends the wait,
and the refusal says so. Other such moves wait 5.6 s instead of up to 10 s.

**Tests.** `JoinRefusalTest.cloneWaitsWhileMostDataNodesCanRenewTheLeaseOfItsOriginal` and `allDataNodesMoveAfterACrash`.

**In 0.4.0.** An operator's confirmation has replaced `MovedNodes`; see [Copied directories were told from moves by heuristics](copies-told-from-moves-by-heuristics.md).
