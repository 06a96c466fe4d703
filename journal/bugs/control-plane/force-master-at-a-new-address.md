# `force-master` at a new address left the cluster without a master

**Found by** an independent test of the recovery procedures. The forced master started at a new address, together with two masters on
empty disks. Every node then answered 503, also after a restart. Release 0.2.0 has the bug too.

**Cause.** The forced configuration names the voter's previous address, and the leader could add a second voter before it replaced that
address. The new voter had to store its mark on the witnesses, which were lost, or on the leader at the previous address. That write never
ended, and every commit and election needed it.

**Fix.** A sole voter that has moved puts its new address in the first entry of its term, which changes no quorum. A follower chooses
its witnesses only after that entry commits, so it knows the address by then.

**Cost.** None. No record or message changes.

**Tests.** `RaftDiskTest.forcedSoleVoterRebuildsAGroupAtANewAddress`.
