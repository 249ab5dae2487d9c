# Prometheus alert rules. Give each cluster a job of its own, whose name begins with "freshet".
groups:
  - name: freshet
    rules:
      - alert: FreshetClusterDown
        expr: max by (job) (up{job=~"freshet.*"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node answers."
          runbook: docs/tasks/monitoring.md#freshetclusterdown

      - alert: FreshetStale
        expr: max by (job, collection, group) (freshet_group_unserved_seconds) > 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Changes to {{ $labels.group }} take over 5 s to become searchable."
          runbook: docs/tasks/monitoring.md#freshetstale

      - alert: FreshetLookupsStuck
        expr: max by (job, collection, group) (freshet_group_owed_seconds) > 5
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Items have waited over 5 s for their {{ $labels.group }}."
          runbook: docs/tasks/monitoring.md#freshetlookupsstuck

      - alert: FreshetShardLeaderless
        expr: max by (job, collection) (freshet_shards_leaderless) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A shard takes no writes."
          runbook: docs/tasks/monitoring.md#freshetshardleaderless

      - alert: FreshetQueriesFailing
        expr: sum by (job, route) (rate(freshet_http_requests_seconds_count{route=~"POST /v1/(.*/)?search(es)?|GET /v1/(.*/)?items/.*", status=~"429|5.."}[5m]))
          > 0.01 * sum by (job, route) (rate(freshet_http_requests_seconds_count{route=~"POST /v1/(.*/)?search(es)?|GET /v1/(.*/)?items/.*"}[5m]))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of the requests to {{ $labels.route }} fail or are refused."
          runbook: docs/tasks/monitoring.md#freshetqueriesfailing

      - alert: FreshetClosedByGap
        expr: max by (job, collection) (freshet_closed_by_gap) == 1
        labels: {severity: page}
        annotations:
          summary: "A source has a gap, so searches and gets are closed."
          runbook: docs/tasks/monitoring.md#freshetclosedbygap

      - alert: FreshetSourceStopped
        expr: min by (job, collection, source) (freshet_source_working) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Source {{ $labels.source }} is paused, behind or keeps failing."
          runbook: docs/tasks/monitoring.md#freshetsourcestopped

      - alert: FreshetControlUnreachable
        expr: freshet_control_reachable == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not hear from the control group."
          runbook: docs/tasks/monitoring.md#freshetcontrolunreachable

      - alert: FreshetOutOfRoom
        expr: freshet_shortage > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is short of {{ $labels.resource }}, so its shards refuse to grow."
          runbook: docs/tasks/monitoring.md#freshetoutofroom

      - alert: FreshetNodeWaiting
        expr: freshet_witnesses_awaited > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} waits for its peers to confirm its disk."
          runbook: docs/tasks/monitoring.md#freshetnodewaiting

      - alert: FreshetStoreBad
        expr: freshet_stores_bad > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "A store of {{ $labels.instance }} is damaged or failing, and has not healed."
          runbook: docs/tasks/monitoring.md#freshetstorebad

      - alert: FreshetStoreFailed
        expr: max_over_time(freshet_raft_store_failures_total[1h]) > 0
          unless max_over_time(freshet_raft_store_failures_total[1h]) == freshet_raft_store_failures_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: "A store of {{ $labels.instance }} was damaged or failed within the last hour."
          runbook: docs/tasks/monitoring.md#freshetstorefailed

      - alert: FreshetNodeDown
        expr: max by (job) (freshet_nodes_down) > 0 or min by (job) (up{job=~"freshet.*"}) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A node is down."
          runbook: docs/tasks/monitoring.md#freshetnodedown

      - alert: FreshetThrottling
        expr: sum by (job, collection) (rate(freshet_changes_total{kind="live", outcome="throttled"}[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Live writes are being throttled."
          runbook: docs/tasks/monitoring.md#freshetthrottling

      - alert: FreshetSourceNamed
        expr: max by (job, collection) (freshet_sources_stale) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Replies keep naming a source as stale."
          runbook: docs/tasks/monitoring.md#freshetsourcenamed

      - alert: FreshetDeadLetters
        expr: max by (job, collection, source) (freshet_source_dead_letters) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Source {{ $labels.source }} has events that could not be used."
          runbook: docs/tasks/monitoring.md#freshetdeadletters

      - alert: FreshetMissedEvents
        expr: delta(max by (job, collection, group) (freshet_source_audit_repaired)[1h:1m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The source of {{ $labels.group }} made changes that it never sent."
          runbook: docs/tasks/monitoring.md#freshetmissedevents

      - alert: FreshetDiskFilling
        expr: freshet_disk_free_bytes < 1e9 or predict_linear(freshet_disk_free_bytes[2h], 12 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within 12 hours."
          runbook: docs/tasks/monitoring.md#freshetdiskfilling

      - alert: FreshetHeapFilling
        expr: freshet_heap_live_ratio > 0.68
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The heap of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
          runbook: docs/tasks/monitoring.md#freshetheapfilling

      - alert: FreshetCertificateExpiring
        expr: min by (job) (freshet_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The node certificate or its authority expires within 30 days."
          runbook: docs/tasks/monitoring.md#freshetcertificateexpiring
