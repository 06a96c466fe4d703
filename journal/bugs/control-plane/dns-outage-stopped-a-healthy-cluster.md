# A DNS outage stopped a healthy cluster (V105)

**Found by** the independent review of 0.4.0. With host names as transport addresses and failing lookups, searches and writes were a 503 on every lane without an open connection, while health was green.

**Cause.** Each connection looked its name up, idle connections close after 120 s, and the JVM forgets an address after 30 s.

**Fix.** `HostResolver` keeps the last address of each peer for all lanes. A connection uses it if the lookup fails, or takes over 250 ms. Each node also looks up every process that joins, so two nodes that have never talked can connect during an outage.
The JVM's `networkaddress.cache.stale.ttl` was not used: it cannot help such a pair, and a caller still waits for a blocked lookup.

**What remains.** For a node that starts during the outage, see [the later fix](start-during-a-dns-outage.md).

**Cost.** One lookup on each node for each process that joins, on at most four threads. While the name server blocks, a new connection waits for up to 250 ms. Neither was measured.

**Test.** `TransportTest.reconnectsWhileLookupsFailOrBlock` and `opensTheFirstConnectionToARegisteredPeerWhileLookupsFail`.
