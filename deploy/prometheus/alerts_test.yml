# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: A red shard fires, but not on the word of a node without a master
    interval: 10s
    input_series:
      - series: 'wulan_cluster_master_reachable{cluster="c",instance="a"}'
        values: 1x200
      - series: 'wulan_cluster_red_shards{cluster="c",instance="a"}'
        values: 0x6 2x190
      - series: 'wulan_cluster_master_reachable{cluster="c",instance="b"}'
        values: 0x200
      - series: 'wulan_cluster_red_shards{cluster="c",instance="b"}'
        values: 5x200
    alert_rule_test:
      - { alertname: WulanRedShards, eval_time: 60s }
      - alertname: WulanRedShards
        eval_time: 100s
        exp_alerts:
          - exp_labels: { cluster: c, severity: page }
            exp_annotations: { summary: "2 shards have no primary." }

  - name: Stalled writes fire
    interval: 10s
    input_series:
      - series: 'wulan_cluster_master_reachable{cluster="c",instance="a"}'
        values: 1x200
      - series: 'wulan_cluster_stalled_shards{cluster="c",instance="a"}'
        values: 0x6 2x190
    alert_rule_test:
      - { alertname: WulanStalledWrites, eval_time: 60s }
      - alertname: WulanStalledWrites
        eval_time: 100s
        exp_alerts:
          - exp_labels: { cluster: c, severity: page }
            exp_annotations:
              summary: "The writes of 2 shards time out."
              description: Reconnect or restart the offline nodes, or run `wulan admin confirm-stopped` for those whose processes have stopped. Health names the cause in stalled_writes.

  - name: A lost master fires once no node has one
    interval: 10s
    input_series:
      - series: 'wulan_cluster_master_reachable{cluster="c",instance="a"}'
        values: 1x6 0x20
      - series: 'wulan_cluster_master_reachable{cluster="c",instance="b"}'
        values: 0x30
    alert_rule_test:
      - { alertname: WulanNoMaster, eval_time: 60s }
      - alertname: WulanNoMaster
        eval_time: 100s
        exp_alerts:
          - exp_labels: { cluster: c, severity: page }
            exp_annotations: { summary: "No node has an elected master." }

  - name: A missing voter fires
    interval: 10s
    input_series:
      - series: 'wulan_cluster_master_reachable{cluster="c",instance="a"}'
        values: 1x200
      - series: 'wulan_cluster_missing_voters{cluster="c",instance="a"}'
        values: 0x6 2x190
    alert_rule_test:
      - { alertname: WulanMissingVoter, eval_time: 60s }
      - alertname: WulanMissingVoter
        eval_time: 100s
        exp_alerts:
          - exp_labels: { cluster: c, severity: ticket }
            exp_annotations: { summary: "2 masters are offline or cannot vote." }

  - name: A node that stays down fires
    interval: 10s
    input_series:
      - series: 'up{cluster="c",instance="a",job="wulan"}'
        values: 1 0x30
    alert_rule_test:
      - { alertname: WulanNodeDown, eval_time: 1m }
      - alertname: WulanNodeDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { cluster: c, severity: ticket, instance: a, job: wulan }
            exp_annotations: { summary: "a does not answer." }

  - name: A slow node fires
    interval: 10s
    input_series:
      - series: 'wulan_cluster_master_reachable{cluster="c",instance="a"}'
        values: 1x200
      - series: 'wulan_cluster_nodes{cluster="c",instance="a",state="slow"}'
        values: 0x6 2x190
      - series: 'wulan_cluster_nodes{cluster="c",instance="a",state="online"}'
        values: 9x200
    alert_rule_test:
      - { alertname: WulanSlowNode, eval_time: 60s }
      - alertname: WulanSlowNode
        eval_time: 70s
        exp_alerts:
          - exp_labels: { cluster: c, severity: ticket }
            exp_annotations: { summary: "2 nodes are lastingly slow." }

  - name: Copies that stay unassigned fire
    interval: 10s
    input_series:
      - series: 'wulan_cluster_master_reachable{cluster="c",instance="a"}'
        values: 1x200
      - series: 'wulan_cluster_shard_copies{cluster="c",instance="a",state="unassigned"}'
        values: 0x6 2x190
    alert_rule_test:
      - { alertname: WulanMissingCopies, eval_time: 10m }
      - alertname: WulanMissingCopies
        eval_time: 17m
        exp_alerts:
          - exp_labels: { cluster: c, severity: ticket }
            exp_annotations: { summary: "2 shard copies have no node." }

  - name: Copies that stay initializing fire, unless they only relocate
    interval: 1m
    input_series:
      - series: 'wulan_cluster_master_reachable{cluster="c",instance="a"}'
        values: 1x300
      - series: 'wulan_cluster_shard_copies{cluster="c",instance="a",state="initializing"}'
        values: 2x300
      - series: 'wulan_cluster_status{cluster="c",instance="a",status="green"}'
        values: 1x130 0x170
    alert_rule_test:
      - { alertname: WulanUnfinishedRecovery, eval_time: 125m }
      - { alertname: WulanUnfinishedRecovery, eval_time: 240m }
      - alertname: WulanUnfinishedRecovery
        eval_time: 255m
        exp_alerts:
          - exp_labels: { cluster: c, severity: ticket }
            exp_annotations: { summary: "2 shard copies are still initializing." }

  - name: A damaged shard fires
    interval: 10s
    input_series:
      - series: 'wulan_cluster_master_reachable{cluster="c",instance="a"}'
        values: 1x200
      - series: 'wulan_cluster_damaged_shards{cluster="c",instance="a"}'
        values: 0x6 2x190
    alert_rule_test:
      - { alertname: WulanDamagedShards, eval_time: 60s }
      - alertname: WulanDamagedShards
        eval_time: 80s
        exp_alerts:
          - exp_labels: { cluster: c, severity: page }
            exp_annotations: { summary: "2 shards have a lost or corrupt document." }

  - name: A full disk fires
    interval: 10s
    input_series:
      - series: 'wulan_disk_free_bytes{cluster="c",instance="a"}'
        values: 20x6 5x20
      - series: 'wulan_disk_capacity_bytes{cluster="c",instance="a"}'
        values: 100x30
    alert_rule_test:
      - { alertname: WulanDiskFull, eval_time: 60s }
      - alertname: WulanDiskFull
        eval_time: 90s
        exp_alerts:
          - exp_labels: { cluster: c, severity: page, instance: a }
            exp_annotations: { summary: "a has 5% of its disk free." }

  - name: An overdue snapshot fires
    interval: 10s
    input_series:
      - series: 'wulan_cluster_master_reachable{cluster="c",instance="a"}'
        values: 1x200
      - series: 'wulan_cluster_snapshot_due_timestamp_seconds{cluster="c",instance="a",policy="daily"}'
        values: 65x20
      - series: 'wulan_cluster_snapshot_failed{cluster="c",instance="a",policy="daily"}'
        values: 0x20
    alert_rule_test:
      - { alertname: WulanSnapshotOld, eval_time: 60s }
      - alertname: WulanSnapshotOld
        eval_time: 80s
        exp_alerts:
          - exp_labels: { cluster: c, severity: ticket, policy: daily }
            exp_annotations: { summary: "The policy daily has no recent complete snapshot." }

  - name: A failed snapshot fires
    interval: 10s
    input_series:
      - series: 'wulan_cluster_master_reachable{cluster="c",instance="a"}'
        values: 1x200
      - series: 'wulan_cluster_snapshot_due_timestamp_seconds{cluster="c",instance="a",policy="daily"}'
        values: 900x20
      - series: 'wulan_cluster_snapshot_failed{cluster="c",instance="a",policy="daily"}'
        values: 0x6 1x20
    alert_rule_test:
      - { alertname: WulanSnapshotOld, eval_time: 60s }
      - alertname: WulanSnapshotOld
        eval_time: 80s
        exp_alerts:
          - exp_labels: { cluster: c, severity: ticket, policy: daily }
            exp_annotations: { summary: "The policy daily has no recent complete snapshot." }

  - name: Lasting partial searches fire
    interval: 10s
    input_series:
      - series: 'wulan_partial_searches_total{cluster="c",instance="a"}'
        values: 0x12 0+1x30
    alert_rule_test:
      - { alertname: WulanPartialSearches, eval_time: 2m }
      - alertname: WulanPartialSearches
        eval_time: 4m
        exp_alerts:
          - exp_labels: { cluster: c, severity: page }
            exp_annotations: { summary: "Searches are answered without some of their shards." }

  - name: Refused bulk items fire
    interval: 10s
    input_series:
      - series: 'wulan_http_request_duration_seconds_count{cluster="c",instance="a",status="200",route="/_bulk"}'
        values: 0+100x99
      - series: 'wulan_http_request_duration_seconds_count{cluster="c",instance="a",status="503",route="/_ready"}'
        values: 0+50x99
      - series: 'wulan_http_failed_items_total{cluster="c",instance="a",status="429",route="/_bulk"}'
        values: 0x30 0+9x60
    alert_rule_test:
      - { alertname: WulanFailedRequests, eval_time: 5m }
      - alertname: WulanFailedRequests
        eval_time: 10m
        exp_alerts:
          - exp_labels: { cluster: c, severity: page }
            exp_annotations: { summary: "Over 1% of the requests are refused or fail." }

  - name: A p99 over the bound fires
    interval: 10s
    input_series:
      - series: 'wulan_index_request_duration_seconds_bucket{cluster="c",instance="a",index="cars",kind="search",le="0.1"}'
        values: 0+100x90 9090+90x120
      - series: 'wulan_index_request_duration_seconds_count{cluster="c",instance="a",index="cars",kind="search"}'
        values: 0+100x210
    alert_rule_test:
      - { alertname: WulanSlowRequests, eval_time: 15m }
      - alertname: WulanSlowRequests
        eval_time: 30m
        exp_alerts:
          - exp_labels: { cluster: c, severity: ticket, index: cars, kind: search }
            exp_annotations: { summary: "The search p99 of cars is over 100 ms." }

  - name: A certificate fires 30 days before its expiry
    interval: 10s
    input_series:
      - series: 'wulan_certificate_expiry_timestamp_seconds{cluster="c",instance="a"}'
        values: 2592065x20
    alert_rule_test:
      - { alertname: WulanCertificateExpiry, eval_time: 60s }
      - alertname: WulanCertificateExpiry
        eval_time: 80s
        exp_alerts:
          - exp_labels: { cluster: c, severity: ticket }
            exp_annotations: { summary: "A node certificate expires within 30 days." }
