# A killed node was marked offline only after the timeout

**Found** during the work on the [fix for a broken link](broken-link-to-the-master-evicted-a-node.md), whose regression it was; the commit names no finder. No release has it. This file was written from commit 05052a71.

**How it showed.** A node answered a query through the followers, and was then killed. Its refused connections did not start its failover.

**Cause.** The leader asked the followers about a refused connection only if the mark could not be deferred. An answer from before the kill permitted the deferral, so nobody was asked again.

**Fix.** The second failed connection always starts a query. Each tick repeats it once the mark cannot be deferred.

**Cost.** One more query through the followers for a refused connection. It was not measured.

**Test.** The commit added none for this order of events. `BrokenLinkScenarioTest` has the deferral, and `FailureDetectionTest` the mark of a killed node.
