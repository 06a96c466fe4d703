# A node could not start during a DNS outage

**Found by** the review of [the first fix](dns-outage-stopped-a-healthy-cluster.md). Three nodes that restarted during an outage did not form a cluster within 60 s, and one that restarted at another IP address did not join.

**Cause.** `HostResolver` knew only the results of its own process's lookups.

**Fix.** A node stores the last IP addresses in the file `hosts`, and uses them while lookups fail or block. After a failed connection, it tries the address from which that peer has last connected.
That address is only the second choice, because address translation can make it wrong. Both cases then became green on real processes.

`HostResolver` also never forgot that a name was declared, so the former name of a moved node could not serve as its alias. `PeerRegistrar` now unregisters an address that no node has.

**Cost.** One small file is written within 2 s after an address has changed. A cluster that uses only IP addresses has none. The first connection to a moved node can wait 3 s for its former address.

**Left.** A node with an empty directory knows no address, and nobody finds the masters if all of them move.

**Tests.** `KnownHostsFileTest`, and in `TransportTest`, `findsAPeerThatHasMovedWhileLookupsFail` and `usesANameAsAnAliasOnceNoNodeDeclaresIt`.
