# A waiting write executed after its credential was deleted

**Found by** an independent test of clients. An update waited for a shard whose only node was down. The operator deleted its credential and restarted the node.
The update was applied, and returned the document's source.

**Cause.** A write was authorized once, before it waited, and its client selects the length of that wait with `timeout`. A job had the same gap while it searched its sources.

**Fix.** The coordinator repeats the checks, under the state lease, before it creates an index, sends an attempt or submits a job. After an attempt that can have been
executed, the refusal is an unknown outcome. An executed item keeps its result without the source. A primary does not check credentials, so it executes an attempt that was already sent to it.

**Cost.** A retry for a credential other than the built-in `admin` waits for the lease. So does a response with a source, which lacks the source if its `timeout` ends first;
an independent test showed that a paused coordinator otherwise returned it. If one alias of a bulk request gets a filter that its credential
cannot write through, all of the request's waiting items get a 503.

**Tests.** `SecurityTest.refusesTheWaitingWriteOfADeletedCredential`, `JobScenarioTest.startsNoJobWhoseAuthorizationHasEndedDuringItsPlanning`, and
`WriteAuthorizationTest.refusesAWaitingWriteWhoseAuthorizationHasEnded` with the five after it.
