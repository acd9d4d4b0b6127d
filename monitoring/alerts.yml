# Prometheus alert rules for tangle relays. docs/operations/monitoring.md has the remedy for each alert.
# They expect one scrape job named tangle-relay for all relays of one network. Test them with
# `promtool test rules alerts.test.yml`.
#
# The fleet repairs short outages by itself, so these rules leave it the time to do so.
groups:
  - name: tangle-network
    rules:
      - alert: TangleNoRelayMetrics
        expr: absent(tangle_relay_ready)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No relay answers Prometheus
      - alert: TangleFeedsUnreachable
        expr: max(tangle_relay_fleet_log_gaps) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Two relays were lost together, and the feeds that they share are not current
      - alert: TangleFleetLogHasNoLeader
        # A relay of 5e1c89f8 has only the view, which is 0 before the log starts.
        expr: max(tangle_relay_fleet_log_has_leader) == 0 and max(tangle_relay_fleet_log_started or tangle_relay_fleet_log_view) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The fleet log has no leader, so the next failure of a relay may stop feeds from being current
      - alert: TangleFeedsShortOfCopies
        expr: tangle_relay_under_replicated_tangles > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Feeds of {{ $labels.instance }} have had fewer than three copies for an hour"
      - alert: TangleRostersDiffer
        expr: max(tangle_relay_roster_version) != min(tangle_relay_roster_version)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The running relays use different rosters
      - alert: TangleRosterForked
        expr: max(tangle_relay_roster_forked) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The roster has forked, and no feed is current
  - name: tangle-relay
    rules:
      - alert: TangleRelayDown
        expr: up{job="tangle-relay"} == 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has been down for an hour"
      - alert: TangleRelayUndialable
        expr: tangle_relay_undialable == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but nobody can dial it"
      - alert: TangleRelayCutOff
        expr: 2 * tangle_relay_linked_relays <= tangle_relay_roster_relays
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no majority of the relays"
      - alert: TangleRelayNotReady
        expr: (tangle_relay_ready == 0 or tangle_relay_disk_complete == 0) unless tangle_relay_undialable == 1
        for: 2h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not been ready for two hours"
      - alert: TangleRelayDuplicate
        expr: tangle_relay_duplicate_relays > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} sees two processes with one relay's key"
      - alert: TangleRelaySlow
        expr: avg_over_time(tangle_relay_slow[1h]) > 0.5
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is slow most of the time"
      - alert: TangleRelayAtLimit
        expr: tangle_relay_reached_limits > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses all devices at a limit"
      - alert: TangleClockWrong
        expr: tangle_relay_clock_error_milliseconds >= 30000
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is 30 s or more from the others"
  - name: tangle-storage
    rules:
      - alert: TangleDiskWritesFail
        expr: increase(tangle_relay_write_failures_total[5m]) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk"
      - alert: TangleDiskFillsUp
        # Merging the indexes needs a fifth of the store's size.
        expr: >
          tangle_relay_disk_free_bytes < tangle_relay_disk_bytes / 5
          or predict_linear(tangle_relay_disk_free_bytes[1d], 7 * 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a week"
      - alert: TangleDiskDamaged
        expr: increase(tangle_relay_damaged_records_total[1d]) >= 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps finding damaged records"
      - alert: TangleStrangersFillShare
        # One identity can use only as much as it leaves free, so refusals begin before the share is full.
        expr: tangle_relay_stranger_bytes > 0.8 * tangle_relay_stranger_limit_bytes
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Identities that nobody has vouched for have nearly filled their share of {{ $labels.instance }}"
      - alert: TangleNobodyVouched
        expr: >
          increase(tangle_relay_stranger_refusals_total[15m]) > 0
          and tangle_relay_operator_decisions + tangle_relay_sponsored_identities == 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses posts, and the operator has vouched for nobody"
      - alert: TangleSponsorAtLimit
        expr: increase(tangle_relay_sponsor_refusals_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses posts of invited people at sponsor_storage_bytes"
