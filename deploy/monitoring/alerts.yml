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
