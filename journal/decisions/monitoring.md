# Alerts, the audit log and certificate reloading

**Problem.** A trial of 0.3.0 ended with "do not move yet": no alert showed an outage, a scraper needed a credential that reads every document, and a slow search could not be traced to its caller.

| choice | alternative | reason |
|---|---|---|
| An alert takes the minimum over the nodes that have a master. | The maximum over all nodes | Every node reports the cluster, and a node that is cut off keeps its last figures. |
| A snapshot is old once two scheduled times have passed since the last complete one. | A fixed age in the rule | The rule then needs no knowledge of each policy's schedule. |
| The label `index` takes only names of the cluster state, and a scrape removes the others. | The client's expression | Clients could create unlimited series. |
| The watchdog counts its own checks. | Elapsed time | A pause of the whole process would otherwise log the stack of an innocent loop. |
| New certificates are adopted after a TLS handshake with themselves in memory. | Reloading each file when it changes | `cp` writes the certificate before its key. One handshake checks the key, the issuer and the validity. |
| The audit log limits only refusals. | One limit for all lines | Anyone can cause refusals, which would then hide a deletion. |
| `profile` has one collector for each node's request. | Times for each clause | The executor evaluates all clauses in one pass, so such times would be invented. |

The times until each alert fires are in the [runbook](../../docs/guide/runbook.md).

- **The snapshot alert** first measured 61 s. That was counted from the first missed snapshot of a policy that runs each minute, and the rule waits for the second scheduled time by design, so that a slow snapshot
  is no alert. The script now counts from that time, and the rule is unchanged: 4, 5 and 5 s. A snapshot to a missing repository retries for ten minutes before it fails, so with an hourly policy the alert comes that late.
- **The slow-node alert** took 49 s in one run, of which the master's mark took 17. The rule's own wait of 10 s filtered nothing that the mark does not. Without it, two runs took 39 s.
- **The status page showed neither a full disk nor an old snapshot,** although the runbook said that it did. The script checked only Prometheus, and now reads the page's data too. The page polls the disks every 10 s and does not wait for that poll.

No registry served hadolint, kubeconform or Grafana. The container file and the manifests are checked with `dockerfile-utils` and `kubernetes-models` instead, and the dashboard has not been opened in Grafana.
Its 22 queries ran in Prometheus against a cluster under load. Twenty returned series; the other two need a failed bulk item and a snapshot policy, which that cluster lacked.
