# Health and the status page were green during outages

**Found by** a trial of the page in Chromium with three masters and three data nodes, and a review of the known bugs.

| symptom | cause | fix |
|---|---|---|
| Green with a lost document | Only the node with the copy knew of it. | Each node reports its `NodeProblems` into the cluster state. |
| Green while a master was down | Health counted only shard copies. | A master that is offline or cannot vote makes the cluster's status yellow. |
| The page was green without a master, with all copies of a killed node active | Without a master the state does not change, and the page showed only the state. | The status is red without a master. Copies of a node that does not answer the page's poll are unreachable. |
| Bulk requests to a blocked index counted as fast successes | Only the HTTP status was counted. | A response carries its `PartialFailure` to the metrics. |

| decision | alternatives, and why not |
|---|---|
| Problems are in the state, and a node repeats its report while the applied state differs. | A field of the heartbeat adds bytes to the most frequent message. A query of the master from each health request fails without a master, and cannot serve the metrics. |
| A joining master is assumed to be unable to vote, and a restarted node keeps its predecessor's damaged shards, until it reports. | Health would be green between the join and the first report, which is when a rolling restart polls it. |
| A request for named indices ignores the masters. | Programs that wait for a new index would stall while one master is down. |
| An unfinalized upgrade and old analysis are named, but leave the status. | A rolling upgrade waits for green at each node. |
| A corrupt record that a read has found counts before it is recorded as lost. | A shard without replicas never starts the file copy that records it. Such a store now tries its repair every 30 s, or it would stay yellow after the overwrite. |

**Cost.** A master's start adds one state version. A scrape of the metrics visits every shard once for each new state version.

**Tests.** `OutageMetricsTest`, `HealthWithoutMasterTest`, `CorruptStoreTest`, and `client-tests/status-page-faults.test.js`, which kills and freezes real processes under Chromium.
