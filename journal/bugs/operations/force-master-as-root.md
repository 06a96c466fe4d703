# `force-master` as root stopped the master from starting

**Found by** an independent test of the operator's tools. The command succeeded, and the node then exited with an `AccessDeniedException`.

**Cause.** The command created files that belonged to root.

**Fix.** It refuses to run unless its new files would have the owner of the Raft directory, and names that user.

**Cost.** An operator who is root has to switch to that user.

**Test.** `AdminCommandTest.forceMasterRefusesTheDirectoryOfAnotherUser`, which runs only as root.
