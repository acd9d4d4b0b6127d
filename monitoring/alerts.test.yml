# Each test checks which alerts fire: none just before its condition has lasted long enough, and then exactly one.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a fleet with a tenth of its relays down, and a relay that restarts and catches up
    interval: 1m
    input_series:
      - { series: 'up{job="tangle-relay",instance="a"}', values: 1x10 0x30 1x160 }
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x10 _x30 0x20 1x140 }
      - { series: 'tangle_relay_undialable{job="tangle-relay",instance="a"}', values: 0x200 }
      - { series: 'tangle_relay_disk_complete{job="tangle-relay",instance="a"}', values: 1x200 }
      - { series: 'tangle_relay_fleet_log_gaps{job="tangle-relay",instance="a"}', values: 0x200 }
      - { series: 'tangle_relay_fleet_log_has_leader{job="tangle-relay",instance="a"}', values: 1x10 0x2 1x190 }
      - { series: 'tangle_relay_fleet_log_view{job="tangle-relay",instance="a"}', values: 9x200 }
      - { series: 'tangle_relay_under_replicated_tangles{job="tangle-relay",instance="a"}', values: 0x10 40x50 0x140 }
      - { series: 'tangle_relay_roster_version{job="tangle-relay",instance="a"}', values: 4x200 }
      - { series: 'tangle_relay_linked_relays{job="tangle-relay",instance="a"}', values: 180x200 }
      - { series: 'tangle_relay_roster_relays{job="tangle-relay",instance="a"}', values: 200x200 }
      - { series: 'tangle_relay_duplicate_relays{job="tangle-relay",instance="a"}', values: 0x200 }
      - { series: 'tangle_relay_slow{job="tangle-relay",instance="a"}', values: 0x50 1x20 0x130 }
      - { series: 'tangle_relay_reached_limits{job="tangle-relay",instance="a"}', values: 0x200 }
      - { series: 'tangle_relay_clock_error_milliseconds{job="tangle-relay",instance="a"}', values: 900x200 }
      - { series: 'tangle_relay_write_failures_total{job="tangle-relay",instance="a"}', values: 2x200 }
      - { series: 'tangle_relay_disk_bytes{job="tangle-relay",instance="a"}', values: 100000x200 }
      - { series: 'tangle_relay_disk_free_bytes{job="tangle-relay",instance="a"}', values: 900000-10x200 }
      - { series: 'tangle_relay_damaged_records_total{job="tangle-relay",instance="a"}', values: 1x200 }
      - { series: 'tangle_relay_stranger_bytes{job="tangle-relay",instance="a"}', values: 10x200 }
      - { series: 'tangle_relay_stranger_limit_bytes{job="tangle-relay",instance="a"}', values: 100x200 }
      - { series: 'tangle_relay_stranger_refusals_total{job="tangle-relay",instance="a"}', values: 0+1x200 }
      - { series: 'tangle_relay_operator_decisions{job="tangle-relay",instance="a"}', values: 1x200 }
      - { series: 'tangle_relay_sponsored_identities{job="tangle-relay",instance="a"}', values: 50x200 }
      - { series: 'tangle_relay_sponsor_refusals_total{job="tangle-relay",instance="a"}', values: 0x200 }
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="b"}', values: 1x200 }
    promql_expr_test:
      - { eval_time: 200m, expr: 'count_over_time(ALERTS{alertstate="firing"}[200m])', exp_samples: [] }
  - name: TangleNoRelayMetrics
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x5 stale }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 12m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleNoRelayMetrics"}', value: 1 }] }
  - name: TangleFeedsUnreachable
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x6 }
      - { series: 'tangle_relay_fleet_log_gaps{job="tangle-relay",instance="a"}', values: 1x10 }
    promql_expr_test:
      - { eval_time: 4m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 6m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleFeedsUnreachable"}', value: 1 }] }
  - name: TangleFleetLogHasNoLeader on a relay of 5e1c89f8
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x6 }
      - { series: 'tangle_relay_fleet_log_has_leader{job="tangle-relay",instance="a"}', values: 0x10 }
      - { series: 'tangle_relay_fleet_log_view{job="tangle-relay",instance="a"}', values: 3x10 }
    promql_expr_test:
      - { eval_time: 4m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 6m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleFleetLogHasNoLeader"}', value: 1 }] }
  - name: TangleFleetLogHasNoLeader
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x6 }
      - { series: 'tangle_relay_fleet_log_has_leader{job="tangle-relay",instance="a"}', values: 0x10 }
      - { series: 'tangle_relay_fleet_log_started{job="tangle-relay",instance="a"}', values: 1x10 }
      - { series: 'tangle_relay_fleet_log_view{job="tangle-relay",instance="a"}', values: 0x10 }
    promql_expr_test:
      - { eval_time: 4m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 6m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleFleetLogHasNoLeader"}', value: 1 }] }
  - name: TangleFeedsShortOfCopies
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x61 }
      - { series: 'tangle_relay_under_replicated_tangles{job="tangle-relay",instance="a"}', values: 7x70 }
    promql_expr_test:
      - { eval_time: 59m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 61m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleFeedsShortOfCopies"}', value: 1 }] }
  - name: TangleRostersDiffer
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x16 }
      - { series: 'tangle_relay_roster_version{job="tangle-relay",instance="a"}', values: 4x20 }
      - { series: 'tangle_relay_roster_version{job="tangle-relay",instance="b"}', values: 5x20 }
    promql_expr_test:
      - { eval_time: 14m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 16m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleRostersDiffer"}', value: 1 }] }
  - name: TangleRosterForked
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 0x6 }
      - { series: 'tangle_relay_roster_forked{job="tangle-relay",instance="a"}', values: 1x10 }
    promql_expr_test:
      - { eval_time: 4m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 6m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleRosterForked"}', value: 1 }] }
  - name: TangleRelayDown
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x61 }
      - { series: 'up{job="tangle-relay",instance="a"}', values: 0x70 }
    promql_expr_test:
      - { eval_time: 59m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 61m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleRelayDown"}', value: 1 }] }
  - name: TangleRelayUndialable
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 0x130 }
      - { series: 'tangle_relay_undialable{job="tangle-relay",instance="a"}', values: 1x130 }
    promql_expr_test:
      - { eval_time: 4m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 125m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleRelayUndialable"}', value: 1 }] }
  - name: TangleRelayCutOff
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x11 }
      - { series: 'tangle_relay_linked_relays{job="tangle-relay",instance="a"}', values: 1x20 }
      - { series: 'tangle_relay_roster_relays{job="tangle-relay",instance="a"}', values: 3x20 }
    promql_expr_test:
      - { eval_time: 9m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 11m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleRelayCutOff"}', value: 1 }] }
  - name: TangleRelayNotReady
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 0x130 }
      - { series: 'tangle_relay_disk_complete{job="tangle-relay",instance="a"}', values: 0x130 }
      - { series: 'tangle_relay_undialable{job="tangle-relay",instance="a"}', values: 0x130 }
    promql_expr_test:
      - { eval_time: 119m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 121m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleRelayNotReady"}', value: 1 }] }
  - name: TangleRelayDuplicate
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x3 }
      - { series: 'tangle_relay_duplicate_relays{job="tangle-relay",instance="a"}', values: 1x10 }
    promql_expr_test:
      - { eval_time: 1m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 3m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleRelayDuplicate"}', value: 1 }] }
  - name: TangleRelaySlow
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x61 }
      - { series: 'tangle_relay_slow{job="tangle-relay",instance="a"}', values: 1x70 }
    promql_expr_test:
      - { eval_time: 59m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 61m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleRelaySlow"}', value: 1 }] }
  - name: TangleRelayAtLimit
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x16 }
      - { series: 'tangle_relay_reached_limits{job="tangle-relay",instance="a"}', values: 1x20 }
    promql_expr_test:
      - { eval_time: 14m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 16m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleRelayAtLimit"}', value: 1 }] }
  - name: TangleClockWrong
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x31 }
      - { series: 'tangle_relay_clock_error_milliseconds{job="tangle-relay",instance="a"}', values: 60000x40 }
    promql_expr_test:
      - { eval_time: 29m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 31m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleClockWrong"}', value: 1 }] }
  - name: TangleDiskWritesFail
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x12 }
      - { series: 'tangle_relay_write_failures_total{job="tangle-relay",instance="a"}', values: 0+60x20 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 12m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleDiskWritesFail"}', value: 1 }] }
  - name: TangleDiskFillsUp
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x62 }
      - { series: 'tangle_relay_disk_free_bytes{job="tangle-relay",instance="a"}', values: 900000-200x70 }
      - { series: 'tangle_relay_disk_bytes{job="tangle-relay",instance="a"}', values: 1000x70 }
    promql_expr_test:
      - { eval_time: 59m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 62m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleDiskFillsUp"}', value: 1 }] }
  - name: TangleDiskFillsUp
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x61 }
      - { series: 'tangle_relay_disk_free_bytes{job="tangle-relay",instance="a"}', values: 100x70 }
      - { series: 'tangle_relay_disk_bytes{job="tangle-relay",instance="a"}', values: 1000x70 }
    promql_expr_test:
      - { eval_time: 59m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 61m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleDiskFillsUp"}', value: 1 }] }
  - name: TangleDiskDamaged
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x15 }
      - { series: 'tangle_relay_damaged_records_total{job="tangle-relay",instance="a"}', values: 0x5 1x5 4x5 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 15m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleDiskDamaged"}', value: 1 }] }
  - name: TangleStrangersFillShare
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x16 }
      - { series: 'tangle_relay_stranger_bytes{job="tangle-relay",instance="a"}', values: 90x20 }
      - { series: 'tangle_relay_stranger_limit_bytes{job="tangle-relay",instance="a"}', values: 100x20 }
    promql_expr_test:
      - { eval_time: 14m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 16m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleStrangersFillShare"}', value: 1 }] }
  - name: TangleNobodyVouched
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x7 }
      - { series: 'tangle_relay_stranger_refusals_total{job="tangle-relay",instance="a"}', values: 0x5 3x5 }
      - { series: 'tangle_relay_operator_decisions{job="tangle-relay",instance="a"}', values: 0x12 }
      - { series: 'tangle_relay_sponsored_identities{job="tangle-relay",instance="a"}', values: 0x12 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 7m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleNobodyVouched"}', value: 1 }] }
  - name: TangleSponsorAtLimit
    interval: 1m
    input_series:
      - { series: 'tangle_relay_ready{job="tangle-relay",instance="a"}', values: 1x7 }
      - { series: 'tangle_relay_sponsor_refusals_total{job="tangle-relay",instance="a"}', values: 0x5 3x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 7m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{ labels: '{alertname="TangleSponsorAtLimit"}', value: 1 }] }
