# A sole master waited for a witness whose disk had been replaced

**Found by** the simulator. A sole master crashed while it replaced a wiped witness by the new node at that address, and was never elected again.

**Cause.** Another node ID at a witness's address ends the wait, unless that ID is a witness too, since two witnesses can exchange addresses. The log
named both the wiped node and its successor.

**Fix.** Only a witness that the log names at another address can have made such an exchange. This has no cost.

**Test.** `SoleMasterTest.restartsWhileItReplacesAWipedWitness`.
