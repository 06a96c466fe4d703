# A partial publication stopped healthy shards (H1, R101)

**Found by** two independent tests. A data node was paused for 0.2 s during a move, and the masters were killed. It stayed three versions behind, and every request to its primaries was a 503 until a master returned.
With a running master, one stalled state connection did the same for 30 s. Release 0.3.0 survived the first case.

**Cause.** A node fetched only the versions that its lease required. A change of a routing is required of few nodes, but a primary waits for the coordinator's version, and a replica for its primary's term.

**Fix.** `PeerStateFetcher` fetches from any lease peer whose position is ahead: a holder from a grantor, and a grantor from a holder. It does so at once without a master, and otherwise after 1 s of lag, and it changes the source after a fetch without progress.
A delta that does not continue the hash chain is discarded, because the peer can be from before a restore of the masters. A process at another address than its registered one is no source, because it can be a copied master.

The first proposal, to fetch from the sender of a request that names a later version, would have halted a node in that case, and stream messages name no version. A bounded model showed both.
Two cases were outside that model. A process that is offline in its own state starts no lease round, so without a master it now sends its position in a request that gives no lease.
And a position omits a version without changes, so without a master a node also asks one peer with an equal position every 0.5 s.

**Cost.** Without a master, each node sends two small requests a second. A gap that no peer's history of 4 MB covers still needs a master.

**Tests.** `PartialPublicationScenarioTest` has every subset of four data nodes on the earlier version. A quarter of the random runs with dedicated masters end with the same check.
