# A clean stop of the data nodes left one witness

**Found by** an independent test of the control plane. After the data nodes and then the masters were stopped, two masters and
four of five data nodes elected nobody.

**Cause.** Each stopped node left the witness set, and the last set that was not empty stayed in force.

**Fix.** When the last data node has stopped cleanly, the witnesses are chosen from all that have. The change is marked on the
other masters, like any change whose witnesses are gone.

**Cost.** With one master away, a restart needs a read quorum of those nodes, and no longer only the last one. If a master is down
during the stop, the last change cannot be marked, and the set stays small.

**Tests.** `MasterFailoverTest.twoMastersElectOneWithoutTheDataNodeThatStoppedLast`.
