groups:
  - name: godwit
    rules:
      - alert: GodwitNodeDown
        expr: up{job="godwit"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The node does not answer. Run godwit doctor."}

      - alert: GodwitNodeNotServing
        expr: godwit_serving == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node has no lease, or a recovery is stalled. Read its log."}

      - alert: GodwitFencingStalled
        expr: godwit_unfenced_nodes > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "A failed node keeps its locks. Run godwit status."}

      - alert: GodwitNodeUnhealthy
        expr: godwit_healthy == 0
        labels: {severity: warning}
        annotations: {summary: "The monitor hook fails. godwit doctor shows its output."}

      - alert: GodwitFrequentRecoveries
        expr: increase(godwit_recovery_completed_total[10m]) > 5
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "A node keeps leaving and joining. Run godwit recoveries."}

      - alert: GodwitSyncFailures
        expr: increase(godwit_files_sync_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "The storage failed to make writes durable. The log has the paths."}

      - alert: GodwitAddressFailures
        expr: increase(godwit_addresses_failure_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The node cannot hold a public address. Read its log."}

      - alert: GodwitSlowOpens
        expr: >
          histogram_quantile(0.99, sum by (instance, le) (
            rate(godwit_request_duration_seconds_bucket{operation=~"open|create"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "1% of opens take over 100 ms. Run godwit hot-files."}

      - alert: GodwitRequestsBlocked
        expr: godwit_share_blocked_requests > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Requests in share {{ $labels.share }} hang. Run godwit doctor."}

      - alert: GodwitVolumeAlmostFull
        expr: max by (share) (godwit_storage_available_bytes / godwit_storage_size_bytes) < 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The volume of share {{ $labels.share }} has under 5% free."}

      - alert: GodwitConnectionsNearLimit
        expr: godwit_connections / godwit_max_connections > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Raise the node's limit on open files, or add nodes."}

      - alert: GodwitCertificateExpiring
        expr: godwit_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.key }} expires within 30 days."}
