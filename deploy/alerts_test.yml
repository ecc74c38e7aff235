# Run with: promtool test rules deploy/alerts_test.yml
#
# Each case has something wrong beside something that nearly is, and lists every alert that fires.
rule_files: [alerts.yml]
tests:
  - name: nodes that are down
    interval: 1m
    input_series:
      - { series: 'up{job="tidemark",instance="a"}', values: "1 0x20" }
      - { series: 'up{job="tidemark",instance="b"}', values: "1 0 1x8 0x10" }
      - { series: 'up{job="other",instance="c"}', values: "0x20" }
    promql_expr_test:
      - expr: &firing sum by (alertname, instance, node, region, level) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { value: 1, labels: '{alertname="TidemarkNodeDown",instance="a"}' }
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { value: 1, labels: '{alertname="TidemarkNodeDown",instance="a"}' }
          - { value: 1, labels: '{alertname="TidemarkNodeDown",instance="b"}' }
          - { value: 1, labels: '{alertname="TidemarkSeveralNodesDown"}' }

  - name: nothing is scraped at all
    interval: 1m
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { value: 1, labels: '{alertname="TidemarkSeveralNodesDown"}' }

  - name: one node in trouble
    interval: 1m
    input_series:
      - &up { series: 'up{job="tidemark"}', values: "1x60" }
      - { series: 'tidemark_stalled{node="a"}', values: "1x60" }
      - { series: 'tidemark_stalled{node="b"}', values: "0x19 1 0x40" }
      - { series: 'tidemark_ready{node="a",level="causal"}', values: "0x60" }
      - { series: 'tidemark_ready{node="b",level="causal"}', values: "1x10 0x10 1x40" }
      - { series: 'tidemark_ready{node="b",level="strong"}', values: "0x60" }
      - { series: 'tidemark_disk_hung_seconds{node="a"}', values: "0+60x60" }
      - { series: 'tidemark_disk_hung_seconds{node="b"}', values: "5x60" }
      - { series: 'tidemark_clock_error_seconds{node="a"}', values: "-0.5x60" }
      - { series: 'tidemark_clock_error_seconds{node="b"}', values: "0.2x60" }
      - { series: 'tidemark_certificate_expiry_timestamp_seconds{node="a"}', values: "2500000x60" }
      - { series: 'tidemark_certificate_expiry_timestamp_seconds{node="b"}', values: "2700000x60" }
      - { series: 'tidemark_replicas{node="a"}', values: "12x60" }
      - { series: 'tidemark_replicas{node="b"}', values: "12x60" }
      - { series: 'tidemark_elections_total{node="a"}', values: "0+10x60" }
      - { series: 'tidemark_elections_total{node="b"}', values: "0+3x60" }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="TidemarkNodeStalled",node="a"}' }
          - { value: 1, labels: '{alertname="TidemarkNodeNotReady",node="a",level="causal"}' }
          - { value: 1, labels: '{alertname="TidemarkDiskHung",node="a"}' }
          - { value: 1, labels: '{alertname="TidemarkClockWrong",node="a"}' }
          - { value: 1, labels: '{alertname="TidemarkCertificateExpiring",node="a"}' }
          - { value: 1, labels: '{alertname="TidemarkElectionsFrequent",node="a"}' }

  - name: a region is cut off, which is one alert however many nodes it has
    interval: 1m
    input_series:
      - *up
      - { series: 'tidemark_frontier_lag_seconds{region="ap",node="a",origin="us"}', values: "0+60x20" }
      - { series: 'tidemark_frontier_lag_seconds{region="ap",node="b",origin="us"}', values: "0+60x20" }
      - { series: 'tidemark_frontier_lag_seconds{region="eu",node="c",origin="us"}', values: "1.5x20" }
      - { series: 'tidemark_logs_leaderless{region="ap",node="a",log="strong"}', values: "12x20" }
      - { series: 'tidemark_logs_leaderless{region="eu",node="c",log="strong"}', values: "0x9 4 0x10" }
      - { series: 'tidemark_logs_blocked{region="ap",node="a",log="strong"}', values: "1x20" }
      - { series: 'tidemark_logs_blocked{region="eu",node="c",log="strong"}', values: "0x20" }
      - { series: 'tidemark_replicas{region="ap",node="a"}', values: "12x20" }
      - { series: 'tidemark_replicas{region="eu",node="c"}', values: "12x20" }
      - { series: 'tidemark_backlog_bytes{region="ap",node="a"}', values: "3e9x20" }
      - { series: 'tidemark_backlog_bytes{region="eu",node="c"}', values: "2e10x20" }
      - { series: 'tidemark_largest_backlog_bytes{region="ap",node="a"}', values: "3e9x20" }
      - { series: 'tidemark_largest_backlog_bytes{region="eu",node="c"}', values: "2e9x20" }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { value: 1, labels: '{alertname="TidemarkRegionBehind",region="ap"}' }
          - { value: 1, labels: '{alertname="TidemarkNoLeader",region="ap"}' }
          - { value: 1, labels: '{alertname="TidemarkLogBlocked",region="ap"}' }
          - { value: 1, labels: '{alertname="TidemarkBacklogLarge",region="ap"}' }

  - name: a region pages once no node can speak for it
    interval: 1m
    input_series:
      - *up
      - { series: 'tidemark_apart{region="us",node="a"}', values: "1x20" }
      - { series: 'tidemark_apart{region="us",node="b"}', values: "1x20" }
      - { series: 'tidemark_apart{region="eu",node="c"}', values: "1x20" }
      - { series: 'tidemark_apart{region="eu",node="d"}', values: "0x20" }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { value: 1, labels: '{alertname="TidemarkRegionSplit",region="us"}' }

  - name: a link between regions is down only if no node has it
    interval: 1m
    input_series:
      - *up
      - { series: 'tidemark_region_linked{region="us",node="a",to="ap"}', values: "0x20" }
      - { series: 'tidemark_region_linked{region="us",node="b",to="ap"}', values: "0x20" }
      - { series: 'tidemark_region_linked{region="eu",node="c",to="ap"}', values: "0x20" }
      - { series: 'tidemark_region_linked{region="eu",node="d",to="ap"}', values: "1x20" }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { value: 1, labels: '{alertname="TidemarkLinkDown",region="us"}' }

  - name: failures and latency are judged by level
    interval: 1m
    input_series:
      - *up
      - { series: 'tidemark_request_duration_seconds_count{region="us",level="strong"}', values: "0+1000x20" }
      - { series: 'tidemark_request_duration_seconds_count{region="us",level="causal"}', values: "0+100000x20" }
      - { series: 'tidemark_request_failures_total{region="us",level="strong",error="NOQUORUM"}', values: "0+8x20" }
      - { series: 'tidemark_request_failures_total{region="us",level="strong",error="UNKNOWN"}', values: "0+8x20" }
      - { series: 'tidemark_request_failures_total{region="us",level="causal",error="BEHIND"}', values: "0+500x20" }
      - { series: 'tidemark_request_duration_seconds_bucket{region="us",level="causal",le="0.1"}', values: "0+1000x20" }
      - { series: 'tidemark_request_duration_seconds_bucket{region="us",level="causal",le="+Inf"}', values: "0+1000x20" }
      - { series: 'tidemark_request_duration_seconds_bucket{region="us",level="strong",le="0.1"}', values: "0+1000x20" }
      - { series: 'tidemark_request_duration_seconds_bucket{region="us",level="strong",le="+Inf"}', values: "0+1000x20" }
      - { series: 'tidemark_request_duration_seconds_bucket{region="ap",level="strong",le="0.5"}', values: "0+1000x20" }
      - { series: 'tidemark_request_duration_seconds_bucket{region="ap",level="strong",le="+Inf"}', values: "0+1000x20" }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { value: 1, labels: '{alertname="TidemarkRequestsFailing",region="us",level="strong"}' }
          - { value: 1, labels: '{alertname="TidemarkRequestsSlow",region="us",level="causal"}' }
          - { value: 1, labels: '{alertname="TidemarkRequestsSlow",region="ap",level="strong"}' }

  - name: disks
    interval: 1m
    input_series:
      - *up
      - { series: 'tidemark_disk_size_bytes{node="low"}', values: "10000x60" }
      - { series: 'tidemark_disk_free_bytes{node="low"}', values: "1000x60" }
      - { series: 'tidemark_disk_size_bytes{node="fast"}', values: "10000x60" }
      - { series: 'tidemark_disk_free_bytes{node="fast"}', values: "9000-30x60" }
      - { series: 'tidemark_disk_size_bytes{node="well"}', values: "10000x60" }
      - { series: 'tidemark_disk_free_bytes{node="well"}', values: "3000-1x60" }
      - { series: 'tidemark_disk_full{node="low"}', values: "1x60" }
      - { series: 'tidemark_disk_full{node="well"}', values: "0x60" }
      - { series: 'tidemark_disk_sync_seconds{node="low",store="log"}', values: "0.05x60" }
      - { series: 'tidemark_disk_sync_seconds{node="well",store="log"}', values: "0.01x60" }
      - { series: 'tidemark_disk_sync_seconds{node="well",store="state"}', values: "0.2x60" }
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - { value: 1, labels: '{alertname="TidemarkDiskFilling",node="low"}' }
          - { value: 1, labels: '{alertname="TidemarkDiskFilling",node="fast"}' }
          - { value: 1, labels: '{alertname="TidemarkDiskFull",node="low"}' }
          - { value: 1, labels: '{alertname="TidemarkDiskSlow",node="low"}' }
