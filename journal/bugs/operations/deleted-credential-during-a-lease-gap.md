# A waiting write of a deleted credential got a 503 instead of a 401

**Found by** CI: `SecurityTest.refusesTheWaitingWriteOfADeletedCredential` failed in one of four runs. The cause is from reading; that run kept no node log.

**Cause.** A waiting write repeats its authorization on each new state. A refusal without a lease is a 503, because the state can be outdated.
With a lease of 150 ms, a busy node often has none for a moment. The HTTP layer waits for the renewal and then sends the real refusal, but a write
reports the failure as its item's outcome, which bypasses that wait. The write was refused either way.

**Fix.** A secret that one state accepts and a later committed state refuses has been deleted, and no snapshot restores credentials. So that 401
needs no lease. Waiting for the lease in `WriteDispatch` would have left a smaller gap, because a late confirmation admits a request after the lease has ended.

**Test.** `CredentialTimingTest.repeatedCheckRefusesADeletedCredentialWhileTheLeaseHasLapsed`.
