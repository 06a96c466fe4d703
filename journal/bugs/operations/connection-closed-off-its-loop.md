# A connection without a socket was closed off its event loop

**Found by** a code review against Netty's `AbstractBootstrap.initAndRegister`, after the load generator had shown the same defect.

**Cause.** If a node cannot create a socket, for example without file descriptors, Netty fails the connect on its global executor, because no channel has an event loop yet.
The listener closed the connection there, and so changed the lane's unsynchronized maps while the loop used them. A `ConcurrentModificationException` in the loop would stop the node,
and a lost removal would leave a closed connection in use for that peer.

**Fix.** The listener closes the connection in a task of the loop. Closing a connection on another thread now violates an invariant.

**Test.** `TransportTest.reportsADisconnectIfNoSocketCanBeCreated`. It failed with the invariant and without the fix. The race itself was not reproduced.
