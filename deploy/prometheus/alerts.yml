# Each `runbook` names a section of docs/operations/runbook.md. The rules assume one cluster with one database.
# A metadata node keeps its cluster gauges after it loses the leadership, so rules join on the leader.
groups:
  - name: pagelayer
    rules:
      - alert: PagelayerProcessDown
        expr: up{job="pagelayer"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.role }} process on {{ $labels.instance }} does not answer
          runbook: A process is down

      - alert: PagelayerNoMetadataLeader
        expr: absent(pagelayer_metadata_is_leader == 1) or (count(up{job="pagelayer", role="metadata"} == 1) <= count(up{job="pagelayer", role="metadata"}) / 2)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The metadata nodes have no quorum, so seals and new opens wait
          runbook: No metadata leader

      - alert: PagelayerNoActiveGateway
        expr: absent(pagelayer_gateway_active == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No gateway accepts writes
          runbook: No active gateway

      - alert: PagelayerGatewayHalted
        expr: pagelayer_gateway_halted == 1
        labels: {severity: critical}
        annotations:
          summary: The gateway on {{ $labels.instance }} cannot recover its log, and refuses writes until an administrator acts
          runbook: The gateway is halted

      - alert: PagelayerLogNotRepaired
        expr: pagelayer_storage_missing_log_segments > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The storage node on {{ $labels.instance }} cannot regain its copy of unsealed writes
          runbook: The log is under-replicated or lost

      # An idle database makes no snapshots, so the age of the latest one is not a fault by itself.
      - alert: PagelayerWritesNotSealed
        expr: >-
          sum(increase(pagelayer_gateway_logged_bytes_total[2m])) > 0
          and on () time() - max(pagelayer_metadata_latest_sealed_at_seconds) > 60
          or on () max(pagelayer_gateway_seals_suspended) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Writes are acknowledged, but readers get no new snapshots
          runbook: Snapshots are late

      - alert: PagelayerChainTooDeep
        expr: pagelayer_metadata_layers >= 14 and on (instance) pagelayer_metadata_is_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Compaction is behind; seals wait at 16 layers
          runbook: Snapshots are late

      - alert: PagelayerStorageNodeDown
        expr: pagelayer_metadata_down_storage_nodes > 0 and on (instance) pagelayer_metadata_is_leader == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Some pages have only two copies
          runbook: A storage node or its disk is lost

      - alert: PagelayerRepairIsSlow
        expr: pagelayer_storage_missing_pages > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} still lacks {{ $value }} pages"
          runbook: A storage node or its disk is lost

      - alert: PagelayerDiskFilling
        expr: pagelayer_storage_available_bytes < 0.25 * pagelayer_storage_allocated_page_bytes or pagelayer_storage_available_bytes < 1e9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B left"
          runbook: A disk is full

      # A counter appears with its first increment, which `increase` would miss.
      - alert: PagelayerDiskDamage
        expr: >-
          pagelayer_storage_damaged_pages_total unless pagelayer_storage_damaged_pages_total == pagelayer_storage_damaged_pages_total offset 1h
          or pagelayer_storage_damaged_log_frames_total unless pagelayer_storage_damaged_log_frames_total == pagelayer_storage_damaged_log_frames_total offset 1h
          or pagelayer_storage_disk_errors_total unless pagelayer_storage_disk_errors_total == pagelayer_storage_disk_errors_total offset 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found corrupt data or had I/O errors"
          runbook: Corrupt pages

      - alert: PagelayerReadErrors
        expr: pagelayer_mount_read_errors_total unless pagelayer_mount_read_errors_total == pagelayer_mount_read_errors_total offset 10m
        labels: {severity: warning}
        annotations:
          summary: Queries on {{ $labels.instance }} have failed
          runbook: Queries fail with "Stale file handle"
