# Data nodes missed the stop of their master

**Finder.** One failure of `GracefulStopTest`.

**Symptom.** In a stop of the whole cluster behind a load balancer, the master exited first. The data nodes recorded no clean shutdown, so one
copy could not start without the other.

**Cause.** They looked for a stopping master that is online. It is marked offline milliseconds after it announces its stop, and waits after that.

**Fix.** The elected master counts also while it is offline.

**Test.** `GracefulStopTest.masterOutlastsTheDataNodesInAStopOfTheWholeCluster`, where the data nodes stop once the master is offline.

**Cost.** None.
