# A starting or paused node parsed requests with default or outdated settings (TC6, TC8, TO12)

**Found by** independent tests of the core and of operations.

**How it showed.** After a restart, `_count` returned 37 of 100 listings although the cluster allowed no partial results, and a valid bulk item was a final 400.

**Cause.** Handlers read settings, limits and the format version while they parsed, and waited for the state lease only afterwards.

**Fix.** `LeaseGate` delays the parsing of each document, search and job request until a lease covers its arrival. A body that is too large for the default limit is a 503 before the join. Holding the request before its body is read was rejected, because the node would not notice that the client has left.

**Cost.** One check of the lease for each request. Without a lease, an invalid request waits too, and a `timeout` in the body of a search does not shorten the wait of 5 s. A request's `timeout` starts again after the wait.

**Test.** `StartingNodeTest`.
