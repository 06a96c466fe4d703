# A broken link to the elected master evicted a node (H8, C16)

**Found by** two independent testers, who dropped the packets between the elected master and one other node. The node was offline after 0.6 s, and its copies were out of sync for 4 s, until the mastership had moved.

**Cause.** Heartbeats take no relay, and the failure detector did not wait for `ReachSurvey`, although the followers still reached the node.

**Fix.** The leader sends its `RenewalQuery` through the followers too. While the node answers there with a current lease, its mark is deferred, for at most 10 s. `ReachSurvey` does not count a deferred node as reached, so the leadership moves.
This starts once format version 5 is finalized.

| option | verdict |
|---|---|
| No mark while a follower hears the node | Rejected by a model: the survey counts the node as reached, so it never gets a master again. |
| Ask the followers whether they hear the node | It misses a link that fails only toward the node, and cannot tell a refused link from a killed process. |
| **A query through the followers, and a bounded deferral** | Chosen. It proves a round trip and a lease. |
| Relay heartbeats, publications, master requests and Raft | It alone helps a sole master, and needs no election. Not built: the control lane's pings must stay direct, because they detect isolation. |

**Cost.** The failover of a killed node takes two more round trips, or 50 ms if a follower is silent. A deferred node's requests to the master wait for about 5 s. If no follower can take over, the node's shards fail over after 10 s instead of 0.6 s, and it serves them meanwhile.

**Left.** The mastership still moves for one node without copies (R75). Without that election, the node would be offline, and its clients would fail, for as long as the link is broken.
A longer wait for such a node only prolongs its time without a master, so the relay is the only real fix.

**Tests.** `BrokenLinkScenarioTest`.
