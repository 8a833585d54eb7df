# Prometheus alert rules. They assume that the admin address of every node is scraped as job "rangestore".
groups:
  - name: rangestore
    rules:
      - alert: RangestoreCheckCritical
        expr: max by (code) (rangestore_cluster_check_failing{severity="critical"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Check {{ $labels.code }} fails, and so do some requests. `rangestore status` gives the remedy."
      - alert: RangestoreCheckWarning
        expr: max by (code) (rangestore_cluster_check_failing{severity="warning"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Check {{ $labels.code }} fails. `rangestore status` gives the remedy."
      - alert: RangestoreControllerAbsent
        expr: absent(rangestore_cluster_healthy)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No metadata node leads the system range. `rangestore status` names the cause.
      - alert: RangestoreArchiveLag
        expr: max(rangestore_archive_lag_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The metadata archive is over 10 s behind. `rangestore status` names the cause.
      - alert: RangestoreNodeNotReady
        expr: up{job="rangestore"} == 0 or rangestore_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or cannot reach the controller."
      # By operation, because failing writes are slow, and so are few beside the reads that succeed.
      - alert: RangestoreServerErrors
        expr: >
          sum by (operation) (rate(rangestore_s3_requests_total{result=~"InternalError|ServiceUnavailable|SlowDown|InsufficientStorage"}[5m]))
          / sum by (operation) (rate(rangestore_s3_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of {{ $labels.operation }} requests end in a server error."
      - alert: RangestoreSlowListings
        expr: histogram_quantile(0.99, sum by (le) (rate(rangestore_s3_request_duration_seconds_bucket{operation=~"ListObject.*"}[5m]))) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The p99 latency of listings is above 100 ms.
      - alert: RangestoreFrequentElections
        expr: sum(rate(rangestore_raft_elections_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Ranges keep electing leaders. Check the network and the scheduling delay of the metadata nodes."
      - alert: RangestoreApplyLag
        expr: max by (instance) (rangestore_raft_apply_lag_entries) > 1000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A replica on {{ $labels.instance }} is over 1,000 entries behind its log."
      - alert: RangestoreSlowLogSync
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(rangestore_raft_log_sync_seconds_bucket[5m]))) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency of Raft log syncs on {{ $labels.instance }} is above 100 ms."
      - alert: RangestoreLSMWriteStalls
        expr: sum by (instance) (rate(rangestore_lsm_write_stalls_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Writes on {{ $labels.instance }} keep waiting for compactions. Add metadata nodes, or use a faster disk."
      # Bulk work waits by design while the cluster is saturated.
      - alert: RangestoreQueueDelay
        expr: histogram_quantile(0.99, sum by (queue, class, le) (rate(rangestore_admission_queue_delay_seconds_bucket{class!="bulk"}[5m]))) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The p99 delay of {{ $labels.class }} work in the {{ $labels.queue }} queue is above 100 ms."
      - alert: RangestoreLoadShedding
        expr: sum by (cause) (rate(rangestore_admission_slowdowns_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Requests keep getting SlowDown from the {{ $labels.cause }} limit."
      - alert: RangestoreKeyLeaseExpired
        expr: sum by (instance) (increase(rangestore_key_lease_expirations_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused requests, because it could not reach the controller to confirm the access keys."
      - alert: RangestoreSpoolFailures
        expr: sum by (instance) (increase(rangestore_gateway_spool_failures_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The spool of {{ $labels.instance }} fails, so slow uploads hold buffer memory. Check --spool-dir."
      - alert: RangestoreWebhookFailing
        expr: increase(rangestore_webhook_failures_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A webhook does not accept its events from {{ $labels.instance }}, whose log names it and the cause."
      - alert: RangestoreFeedFailing
        expr: increase(rangestore_feed_round_failures_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot collect a change feed. Its log names the bucket ID and the cause."
      - alert: RangestoreLogFailing
        expr: increase(rangestore_log_lost_records_total[15m]) > 0 or increase(rangestore_log_write_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.log }} log of {{ $labels.instance }} fails or drops records. Check its reader and its disk."
      - alert: RangestoreNodeSlow
        expr: max by (node, cause) (rangestore_node_slow) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is avoided as slow, with the cause {{ $labels.cause }}."
      - alert: RangestoreDiskFailed
        expr: max by (instance, directory) (rangestore_disk_failed) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Replace the disk of {{ $labels.directory }} on {{ $labels.instance }}."
      # A repair usually ends before the check replicas_damaged raises an alert.
      - alert: RangestoreReplicaRepaired
        expr: max by (node) (rangestore_node_replicas_repaired) > max by (node) (rangestore_node_replicas_repaired offset 15m)
        labels: {severity: warning}
        annotations:
          summary: "A damaged replica on {{ $labels.node }} was repaired. Check its disk and memory."
