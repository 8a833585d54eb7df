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
            exp_annotations: {summary: No metadata node leads the system range. Start a majority of the metadata nodes.}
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
