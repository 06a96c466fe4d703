# Alert rules for Wulan Search. They expect a job named wulan that scrapes /_metrics of every node
# every 15 s or more often, with a label "cluster". docs/guide/runbook.md has an entry for each alert.
groups:
  - name: wulan
    interval: 10s
    rules:
      # Every node reports the cluster, and only one with a master has current figures.
      - record: wulan:current
        expr: wulan_cluster_master_reachable == 1

      - alert: WulanRedShards
        expr: min by (cluster) (wulan_cluster_red_shards and on (cluster, instance) wulan:current) > 0
        for: 20s
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} shards have no primary."

      - alert: WulanStalledWrites
        expr: min by (cluster) (wulan_cluster_stalled_shards and on (cluster, instance) wulan:current) > 0
        for: 20s
        labels: { severity: page }
        annotations:
          summary: "The writes of {{ $value }} shards time out."
          description: Reconnect or restart the offline nodes, or run `wulan admin confirm-stopped` for those whose processes have stopped. Health names the cause in stalled_writes.

      - alert: WulanNoMaster
        expr: max by (cluster) (wulan_cluster_master_reachable) == 0
        for: 20s
        labels: { severity: page }
        annotations:
          summary: No node has an elected master.

      - alert: WulanMissingVoter
        expr: min by (cluster) (wulan_cluster_missing_voters and on (cluster, instance) wulan:current) > 0
        for: 20s
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} masters are offline or cannot vote."

      - alert: WulanNodeDown
        expr: up{job="wulan"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      # This needs no "for", because the master marks a node only after it has been lastingly late.
      - alert: WulanSlowNode
        expr: min by (cluster) (wulan_cluster_nodes{state="slow"} and on (cluster, instance) wulan:current) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} nodes are lastingly slow."

      - alert: WulanMissingCopies
        expr: min by (cluster) (wulan_cluster_shard_copies{state="unassigned"} and on (cluster, instance) wulan:current) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} shard copies have no node."

      # A copy that keeps initializing is not unassigned. A relocation does not make a cluster yellow.
      - alert: WulanUnfinishedRecovery
        expr: |
          min by (cluster) (wulan_cluster_shard_copies{state="initializing"} and on (cluster, instance) wulan:current) > 0
          and on (cluster) min by (cluster) (wulan_cluster_status{status="green"} and on (cluster, instance) wulan:current) == 0
        for: 2h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} shard copies are still initializing."

      - alert: WulanDamagedShards
        expr: min by (cluster) (wulan_cluster_damaged_shards and on (cluster, instance) wulan:current) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} shards have a lost or corrupt document."

      - alert: WulanDiskFull
        expr: wulan_disk_free_bytes / wulan_disk_capacity_bytes < 0.1
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."

      - alert: WulanSnapshotOld
        expr: >-
          min by (cluster, policy) (
            (time() > bool wulan_cluster_snapshot_due_timestamp_seconds) + wulan_cluster_snapshot_failed
            and on (cluster, instance) wulan:current
          ) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The policy {{ $labels.policy }} has no recent complete snapshot."

      - alert: WulanPartialSearches
        expr: sum by (cluster) (rate(wulan_partial_searches_total[1m])) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Searches are answered without some of their shards.

      - alert: WulanFailedRequests
        expr: >-
          sum by (cluster) (
            rate(wulan_http_request_duration_seconds_count{status=~"429|5..", route!="/_ready"}[2m])
            or label_replace(rate(wulan_http_failed_items_total{status=~"429|5.."}[2m]), "part", "item", "", "")
          ) > 0.01 * sum by (cluster) (rate(wulan_http_request_duration_seconds_count[2m]))
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Over 1% of the requests are refused or fail.

      - alert: WulanSlowRequests
        expr: >-
          sum by (cluster, index, kind) (rate(wulan_index_request_duration_seconds_bucket{le="0.1"}[5m]))
          / sum by (cluster, index, kind) (rate(wulan_index_request_duration_seconds_count[5m])) < 0.99
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The {{ $labels.kind }} p99 of {{ $labels.index }} is over 100 ms."

      - alert: WulanCertificateExpiry
        expr: min by (cluster) (wulan_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: A node certificate expires within 30 days.
