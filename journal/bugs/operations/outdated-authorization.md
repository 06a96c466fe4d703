# A deleted credential still acted

**Found by** independent tests of security and of clients.

**How it showed.** A client sent a request's headers, the operator deleted its credential, and the body then created an admin
credential. A node that had been paused executed a write of a deleted credential, and answered 401 to its successor. A get through a name that
became a filtered alias before the body arrived returned an excluded document.

**Cause.** The credential was checked once, when the headers were decoded, on the node's state at that time, and without the state lease.

**Fix.** `CredentialAuthorizer` records the checks that have passed. `AuthorizedAction` waits for the lease and repeats them on the latest
state, in the same task of the data loop in which the handler then resolves its names. A read repeats them before its response too, since searches and lookups
resolve names later. A refusal by a node without the lease is a 503. Health, metrics and the status page still answer without the lease, because
they are how an operator sees that it is missing.

A write [repeats them before each attempt](waiting-write-of-a-deleted-credential.md). An item whose name
[becomes a filtered alias](../api/write-through-a-newly-filtered-alias.md) before it is routed gets a 503.

**Cost.** `local=true` reads other than health need the lease, unless the client is the built-in `admin`.

**Tests.** `CredentialTimingTest`.
