# Input of `promtool test rules`. Each series has one sample per minute.
rule_files: [../../../deploy/monitoring/alerts.yml]
tests:
  - name: a healthy cluster with client errors raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="rangestore", instance="a"}', values: 1x30}
      - {series: 'rangestore_ready{job="rangestore", instance="a"}', values: 1x30}
      - {series: 'rangestore_cluster_healthy{instance="a"}', values: 1x30}
      - {series: 'rangestore_s3_requests_total{operation="PutObject", result="OK"}', values: 0+100x30}
      - {series: 'rangestore_s3_requests_total{operation="PutObject", result="PreconditionFailed"}', values: 0+100x30}
      - {series: 'rangestore_s3_request_duration_seconds_bucket{operation="ListObjectsV2", le="0.1"}', values: 0+100x30}
      - {series: 'rangestore_s3_request_duration_seconds_bucket{operation="ListObjectsV2", le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}

  - name: a check keeps its duration across a controller failover
    interval: 1m
    input_series:
      - {series: 'rangestore_cluster_check_failing{instance="a", code="nodes_dead", severity="warning"}', values: 1x9 stale}
      - {series: 'rangestore_cluster_check_failing{instance="b", code="nodes_dead", severity="warning"}', values: _x10 1x10}
      - {series: 'rangestore_cluster_check_failing{instance="a", code="disks_full", severity="critical"}', values: 1x2}
    alert_rule_test:
      - {eval_time: 14m, alertname: RangestoreCheckWarning, exp_alerts: []}
      - eval_time: 15m
        alertname: RangestoreCheckWarning
        exp_alerts:
          - exp_labels: {severity: warning, code: nodes_dead}
            exp_annotations: {summary: "Check nodes_dead fails. `rangestore status` gives the remedy."}
      - eval_time: 1m
        alertname: RangestoreCheckCritical
        exp_alerts:
          - exp_labels: {severity: critical, code: disks_full}
            exp_annotations: {summary: "Check disks_full fails, and so do some requests. `rangestore status` gives the remedy."}

  - name: no quorum
    interval: 1m
    input_series:
      - {series: 'rangestore_cluster_healthy{instance="a"}', values: 1 stale}
      - {series: 'up{job="rangestore", instance="a"}', values: 1 0x10}
      - {series: 'up{job="rangestore", instance="b"}', values: 1x11}
      - {series: 'rangestore_ready{job="rangestore", instance="b"}', values: 1 0x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: RangestoreControllerAbsent
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No metadata node leads the system range. `rangestore status` names the cause.}
      - eval_time: 6m
        alertname: RangestoreNodeNotReady
        exp_alerts:
          - exp_labels: {severity: warning, job: rangestore, instance: a}
            exp_annotations: {summary: a is down or cannot reach the controller.}
          - exp_labels: {severity: warning, job: rangestore, instance: b}
            exp_annotations: {summary: b is down or cannot reach the controller.}

  - name: every upload fails among many reads, and listings are slow
    interval: 1m
    input_series:
      - {series: 'rangestore_s3_requests_total{operation="GetObject", result="OK"}', values: 0+6000x20}
      - {series: 'rangestore_s3_requests_total{operation="UploadPart", result="ServiceUnavailable"}', values: 0+4x20}
      - {series: 'rangestore_s3_request_duration_seconds_bucket{operation="ListObjectsV2", le="0.1"}', values: 0+90x20}
      - {series: 'rangestore_s3_request_duration_seconds_bucket{operation="ListObjectsV2", le="0.25"}', values: 0+100x20}
      - {series: 'rangestore_s3_request_duration_seconds_bucket{operation="ListObjectsV2", le="+Inf"}', values: 0+100x20}
    alert_rule_test:
      - eval_time: 10m
        alertname: RangestoreServerErrors
        exp_alerts:
          - exp_labels: {severity: critical, operation: UploadPart}
            exp_annotations: {summary: More than 1% of UploadPart requests end in a server error.}
      - eval_time: 20m
        alertname: RangestoreSlowListings
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The p99 latency of listings is above 100 ms.}

  - name: one failover, a short burst and waiting bulk work raise no alert
    interval: 1m
    input_series:
      - {series: 'rangestore_cluster_healthy{instance="a"}', values: 1x30}
      - {series: 'rangestore_raft_elections_total{instance="a"}', values: 0x15 500x15}
      - {series: 'rangestore_raft_apply_lag_entries{instance="a"}', values: 50x30}
      - {series: 'rangestore_raft_log_sync_seconds_bucket{instance="a", le="0.1"}', values: 0+100x30}
      - {series: 'rangestore_raft_log_sync_seconds_bucket{instance="a", le="1"}', values: 0+100x30}
      - {series: 'rangestore_raft_log_sync_seconds_bucket{instance="a", le="+Inf"}', values: 0+100x30}
      - {series: 'rangestore_lsm_write_stalls_total{instance="a"}', values: 0x22 1x8}
      - {series: 'rangestore_admission_queue_delay_seconds_bucket{queue="storage", class="bulk", le="0.1"}', values: 0+0x30}
      - {series: 'rangestore_admission_queue_delay_seconds_bucket{queue="storage", class="bulk", le="1"}', values: 0+100x30}
      - {series: 'rangestore_admission_queue_delay_seconds_bucket{queue="storage", class="bulk", le="+Inf"}', values: 0+100x30}
      - {series: 'rangestore_admission_slowdowns_total{instance="a", cause="metadata"}', values: 0x20 900x10}
      - {series: 'rangestore_key_lease_expirations_total{instance="a"}', values: 1x30}
      - {series: 'rangestore_gateway_spool_failures_total{instance="a"}', values: 0x30}
      - {series: 'rangestore_node_slow{instance="a", node="n", cause="disk"}', values: _x28 1x2}
      - {series: 'rangestore_disk_failed{instance="a", directory="/d"}', values: 0x30}
      - {series: 'rangestore_node_replicas_repaired{instance="b", node="n"}', values: 2x20 0x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 30m, exp_samples: []}

  - name: lasting overload, slow nodes and failing disks
    interval: 1m
    input_series:
      - {series: 'rangestore_raft_elections_total{instance="a"}', values: 0+1x30}
      - {series: 'rangestore_raft_apply_lag_entries{instance="a"}', values: 5000x30}
      - {series: 'rangestore_raft_log_sync_seconds_bucket{instance="a", le="0.1"}', values: 0+90x30}
      - {series: 'rangestore_raft_log_sync_seconds_bucket{instance="a", le="1"}', values: 0+100x30}
      - {series: 'rangestore_raft_log_sync_seconds_bucket{instance="a", le="+Inf"}', values: 0+100x30}
      - {series: 'rangestore_lsm_write_stalls_total{instance="a"}', values: 0+1x30}
      - {series: 'rangestore_admission_queue_delay_seconds_bucket{queue="storage", class="restore", le="0.1"}', values: 0+90x30}
      - {series: 'rangestore_admission_queue_delay_seconds_bucket{queue="storage", class="restore", le="1"}', values: 0+100x30}
      - {series: 'rangestore_admission_queue_delay_seconds_bucket{queue="storage", class="restore", le="+Inf"}', values: 0+100x30}
      - {series: 'rangestore_admission_slowdowns_total{instance="a", cause="metadata"}', values: 0+60x30}
      - {series: 'rangestore_key_lease_expirations_total{instance="a"}', values: 0x20 1x10}
      - {series: 'rangestore_gateway_spool_failures_total{instance="a"}', values: 0x20 1x10}
      - {series: 'rangestore_node_slow{instance="a", node="n", cause="disk"}', values: 1x30}
      - {series: 'rangestore_disk_failed{instance="a", directory="/d"}', values: 1x30}
      - {series: 'rangestore_node_replicas_repaired{instance="a", node="n"}', values: 0x20 stale}
      - {series: 'rangestore_node_replicas_repaired{instance="b", node="n"}', values: _x21 1x9}
    alert_rule_test:
      - eval_time: 30m
        alertname: RangestoreFrequentElections
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Ranges keep electing leaders. Check the network and the scheduling delay of the metadata nodes."}
      - eval_time: 30m
        alertname: RangestoreApplyLag
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A replica on a is over 1,000 entries behind its log."}
      - eval_time: 30m
        alertname: RangestoreSlowLogSync
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The p99 latency of Raft log syncs on a is above 100 ms."}
      - eval_time: 30m
        alertname: RangestoreLSMWriteStalls
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Writes on a keep waiting for compactions. Add metadata nodes, or use a faster disk."}
      - eval_time: 30m
        alertname: RangestoreQueueDelay
        exp_alerts:
          - exp_labels: {severity: warning, queue: storage, class: restore}
            exp_annotations: {summary: "The p99 delay of restore work in the storage queue is above 100 ms."}
      - eval_time: 30m
        alertname: RangestoreLoadShedding
        exp_alerts:
          - exp_labels: {severity: warning, cause: metadata}
            exp_annotations: {summary: "Requests keep getting SlowDown from the metadata limit."}
      - eval_time: 30m
        alertname: RangestoreKeyLeaseExpired
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a refused requests, because it could not reach the controller to confirm the access keys."}
      - eval_time: 30m
        alertname: RangestoreSpoolFailures
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The spool of a fails, so slow uploads hold buffer memory. Check --spool-dir."}
      - eval_time: 30m
        alertname: RangestoreNodeSlow
        exp_alerts:
          - exp_labels: {severity: warning, node: n, cause: disk}
            exp_annotations: {summary: "n is avoided as slow, with the cause disk."}
      - eval_time: 30m
        alertname: RangestoreDiskFailed
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, directory: /d}
            exp_annotations: {summary: "Replace the disk of /d on a."}
      - eval_time: 30m
        alertname: RangestoreReplicaRepaired
        exp_alerts:
          - exp_labels: {severity: warning, node: n}
            exp_annotations: {summary: "A damaged replica on n was repaired. Check its disk and memory."}

  - name: each check raises the alert of its severity
    interval: 1m
    input_series:
      - {series: 'rangestore_cluster_check_failing{instance="a", code="ranges_rolled_back", severity="critical"}', values: 1x15}
      - {series: 'rangestore_cluster_check_failing{instance="a", code="replicas_diverged", severity="critical"}', values: 1x15}
      - {series: 'rangestore_cluster_check_failing{instance="a", code="clock_unverified", severity="warning"}', values: 1x15}
      - {series: 'rangestore_cluster_check_failing{instance="a", code="data_misplaced", severity="warning"}', values: 1x15}
      - {series: 'rangestore_cluster_check_failing{instance="a", code="replicas_damaged", severity="warning"}', values: 1x15}
    alert_rule_test:
      - eval_time: 15m
        alertname: RangestoreCheckCritical
        exp_alerts:
          - exp_labels: {severity: critical, code: ranges_rolled_back}
            exp_annotations: {summary: "Check ranges_rolled_back fails, and so do some requests. `rangestore status` gives the remedy."}
          - exp_labels: {severity: critical, code: replicas_diverged}
            exp_annotations: {summary: "Check replicas_diverged fails, and so do some requests. `rangestore status` gives the remedy."}
      - eval_time: 15m
        alertname: RangestoreCheckWarning
        exp_alerts:
          - exp_labels: {severity: warning, code: clock_unverified}
            exp_annotations: {summary: "Check clock_unverified fails. `rangestore status` gives the remedy."}
          - exp_labels: {severity: warning, code: data_misplaced}
            exp_annotations: {summary: "Check data_misplaced fails. `rangestore status` gives the remedy."}
          - exp_labels: {severity: warning, code: replicas_damaged}
            exp_annotations: {summary: "Check replicas_damaged fails. `rangestore status` gives the remedy."}
