# Prometheus alert rules. docs/monitoring.md says what to do about each, and alerts_test.yml tests them.
# They expect one cluster, scraped as the job "tidemark". "page" needs someone now; "ticket" can wait for the morning.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not answer" }

      - alert: TidemarkSeveralNodesDown
        expr: count(up{job="tidemark"} == 0) > 1 or absent(up{job="tidemark"})
        for: 2m
        labels: { severity: page }
        annotations: { summary: "More than one node does not answer" }

      - alert: TidemarkNodeStalled
        expr: tidemark_stalled == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} has stopped taking requests" }

      - alert: TidemarkNodeNotReady
        expr: tidemark_ready{level="causal"} == 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} is not ready" }

      - alert: TidemarkLogBlocked
        expr: max by (region, log) (tidemark_logs_blocked) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "A {{ $labels.log }} log in {{ $labels.region }} waits for a machine, or for the other regions" }

      - alert: TidemarkNoLeader
        expr: max by (region, log) (tidemark_logs_leaderless) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "A {{ $labels.log }} log has no leader that {{ $labels.region }} can reach" }

      - alert: TidemarkRegionSplit
        expr: min by (region) (tidemark_apart) == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Every node of {{ $labels.region }} is hung, or isolated from the rest of it" }

      - alert: TidemarkRegionBehind
        expr: max by (region, origin) (tidemark_frontier_lag_seconds) > 2
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.region }} is behind {{ $labels.origin }}" }

      - alert: TidemarkLinkDown
        expr: max by (region, to) (tidemark_region_linked) == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.region }} has no direct link with {{ $labels.to }}" }

      # A shard keeps only 4 GiB for a region that is away, once under a quarter of the disk is free.
      - alert: TidemarkBacklogLarge
        expr: max by (region) (tidemark_largest_backlog_bytes) > 2 * 1024 ^ 3
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A shard in {{ $labels.region }} holds over 2 GiB of undelivered writes" }

      - alert: TidemarkRequestsFailing
        expr: |
          sum by (region, level) (rate(tidemark_request_failures_total[2m]))
            / sum by (region, level) (rate(tidemark_request_duration_seconds_count[2m])) > 0.01
        for: 3m
        labels: { severity: page }
        annotations: { summary: "Over 1% of {{ $labels.level }} requests fail in {{ $labels.region }}" }

      - record: region_level:tidemark_request_duration_seconds:p99
        expr: histogram_quantile(0.99, sum by (region, level, le) (rate(tidemark_request_duration_seconds_bucket[5m])))

      # The strong limit suits round trips of up to 80 ms.
      - alert: TidemarkRequestsSlow
        expr: |
          region_level:tidemark_request_duration_seconds:p99{level!="strong"} > 0.02
            or region_level:tidemark_request_duration_seconds:p99{level="strong"} > 0.25
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.level }} requests are slow in {{ $labels.region }}" }

      # A node has two logs for each replica. Restarting it costs about one election for each.
      - alert: TidemarkElectionsFrequent
        expr: increase(tidemark_elections_total[10m]) > 4 * tidemark_replicas
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} keeps winning elections, so leaders keep being lost" }

      - alert: TidemarkDiskFilling
        expr: |
          tidemark_disk_free_bytes / tidemark_disk_size_bytes < 0.15
            or predict_linear(tidemark_disk_free_bytes[1h], 6 * 3600) < 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.node }} is nearly full, or will be in six hours" }

      - alert: TidemarkDiskFull
        expr: tidemark_disk_full == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} refuses writes: its disk is full or stuck" }

      - alert: TidemarkDiskHung
        expr: tidemark_disk_hung_seconds > 20
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} has given up its place: its disk has hung" }

      - alert: TidemarkDiskSlow
        expr: tidemark_disk_sync_seconds{store="log"} > 0.02
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} takes over 20 ms to make a write durable" }

      - alert: TidemarkClockWrong
        expr: abs(tidemark_clock_error_seconds) > 0.25
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The clock of {{ $labels.node }} is off by over 250 ms" }

      - alert: TidemarkCertificateExpiring
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 3600
        labels: { severity: ticket }
        annotations: { summary: "The certificate of {{ $labels.node }}, or its authority, expires within 30 days" }
