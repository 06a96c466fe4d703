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

The times until each alert fires are in the [runbook](../../docs/guide/runbook.md). The missed snapshot took 61 s in both runs, against a target of 60; the cause of that delay was not investigated.

No registry served hadolint, kubeconform or Grafana. The container file and the manifests are checked with `dockerfile-utils` and `kubernetes-models` instead, and the dashboard has not been opened in Grafana.
