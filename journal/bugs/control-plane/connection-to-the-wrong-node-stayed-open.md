# A connection to the wrong node was never closed (C1)

**Found by** an independent test of 0.4.0. Two data nodes restarted with each other's IP addresses, and neither joined within 110 s.

**Cause.** The master's JVM had cached the old addresses, so its connection for one node reached the other. Nothing compared the peer's identity with the destination, and heartbeat replies kept the connection from becoming idle.

**Fix.** A connection to a host name sends nothing until the peer's identity has arrived. If that has another address, and some node has declared the destination as its own, the connection closes. The JVM caches a lookup for 2 s instead of 30 s, and a failed one for 2 s instead of 10 s.

Two simpler rules were rejected. Closing on every mismatch would lock out a data node whose `--masters` has an alias, so a connection to an undeclared name is used, and replaced every 5 s.
Closing without holding the messages would still let the wrong node execute them, and answer them on the control lane, which replies on its own connection.

**What remains.** A node that has just started knows no declared addresses, so an outdated record can send its messages to the wrong node for 5 s at a time.

**Cost.** One more round trip for each new connection to a host name, and more lookups. Not measured. Connections to IP addresses are unchanged.

**Test.** `TransportTest.sendsNothingToAnotherNodeAtAnOutdatedIpAddress` and `usesAnAliasAndClosesItsConnectionWithoutADisconnect`.
