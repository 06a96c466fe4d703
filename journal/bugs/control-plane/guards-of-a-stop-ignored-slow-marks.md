# The guards of a stop ignored slow marks (M4, C15)

**Found by** two independent tests. `check-stop` approved a stop that left shards only on a slow node, and they turned red.
A node that was marked during its catch-up answered `/_ready` with 200, so a rolling update stopped the only other copy.

**Cause.** `StopCheckHandler` counted a slow copy, which its primary can remove at any pause. `RestartRules.isCatchingUp` was false for a slow node, which opened the startup gate.

**Fix.** `check-stop` counts no copy on a slow node. The gate stays closed while such a copy is out of sync or missing. The first fix missed the second case, in which the mark cancels a rebuild; the script on real processes showed it.
After it has announced its stop, the node with the only active copy waits until the slow copy has rejoined.

**Cost.** A rolling restart waits for the mark to end or for the rebuild.

**Tests.** `RestartRulesTest.stopCheckDoesNotCountACopyOnASlowNode`, `soleCopyWaitsForASlowCopyOnceItsStopIsAnnounced`, `slowNodeIsNotReadyWhileItsCopyIsOutOfSync`.
