# Prometheus alert rules for one pinkv cluster, scraped as the job "pinkv".
groups:
  - name: pinkv
    rules:
      - alert: PinkvNodeDown
        expr: up{job="pinkv"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: PinkvUnhealthy
        expr: pinkv_condition{severity="unhealthy"} == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.name }} on {{ $labels.instance }}; pinkv status has details"}
      - alert: PinkvRepeatedlyUnhealthy
        expr: changes(pinkv_unhealthy_total[15m]) > 2
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.name }} keeps returning on {{ $labels.instance }}"}
      - alert: PinkvWarning
        expr: pinkv_condition{severity="warning"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.name }} on {{ $labels.instance }}; pinkv status has details"}
      - alert: PinkvSlotsLost
        expr: pinkv_condition{name="slots_lost"} == 1
        labels: {severity: critical}
        annotations: {summary: "Requests to some slots of shard {{ $labels.shard }} fail; pinkv status names them and the remedy"}
      - alert: PinkvShardSaturated
        expr: pinkv_condition{name="shard_saturated"} == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} cannot keep up with its requests; see pinkv top"}
      - alert: PinkvHotSlot
        expr: pinkv_shard_hot_slot
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Slot {{ $value }} saturates shard {{ $labels.shard }} and cannot be split; pinkv status names its key"}
      - alert: PinkvShardHasNoPrimary
        expr: max by (shard) (pinkv_copy_primary) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} accepts no writes; pinkv status says why"}
      - alert: PinkvShardLacksCopies
        expr: max by (shard) (pinkv_shard_caught_up_copies) < 3
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Shard {{ $labels.shard }} has fewer than three current copies"}
      - alert: PinkvRepeatedFailovers
        expr: max by (shard) (changes(pinkv_copy_epoch[30m])) > 4
        labels: {severity: warning}
        annotations: {summary: "Shard {{ $labels.shard }} keeps changing its primary"}
      - alert: PinkvSlowCommits
        expr: >
          histogram_quantile(0.99,
            sum by (shard, le) (rate(pinkv_copy_commit_wait_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 commit wait of shard {{ $labels.shard }} exceeds 50 ms"}
      - alert: PinkvMoveStalled
        expr: changes(pinkv_move_done_bytes[15m]) == 0 and pinkv_move_attempt > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Operation {{ $labels.operation }} makes no progress"}
      - alert: PinkvLeasesRevoked
        expr: increase(pinkv_leases_revoked_total[1h]) > 2
        labels: {severity: warning}
        annotations: {summary: "Moves from {{ $labels.instance }} do not fit its lease-cap"}
      - alert: PinkvDiskNearlyFull
        expr: pinkv_free_disk_bytes < on (instance) 0.2 * sum by (instance) (pinkv_copy_disk_bytes)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has little disk space left"}
      - alert: PinkvIndexMemoryNearlyFull
        expr: >
          sum by (instance) (pinkv_copy_index_memory_bytes)
            > on (instance) 0.6 * pinkv_memory_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Indexes use most of the memory of {{ $labels.instance }}"}
      - alert: PinkvRequestsFail
        expr: >
          sum by (shard)
            (rate(pinkv_copy_errors_total{code=~"CLUSTERDOWN|TRYAGAIN.*|UNKNOWNOUTCOME"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Shard {{ $labels.shard }} keeps failing requests; see pinkv top"}
      - alert: PinkvBackupOld
        expr: time() - (max(pinkv_last_backup_timestamp_seconds) > 0) > 2 * 86400
        labels: {severity: warning}
        annotations: {summary: "The last complete backup is over two days old"}
      - alert: PinkvArchiveBehind
        expr: time() - max by (shard) (pinkv_archive_end_timestamp_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The archive lacks the last minutes of shard {{ $labels.shard }}; pinkv status says why"}
      - alert: PinkvStandbyBehind
        expr: max by (shard) (pinkv_standby_lag_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The standby lacks the last minutes of shard {{ $labels.shard }}; pinkv standby status says why"}
      - alert: PinkvArchiveGap
        expr: pinkv_condition{name="archive_gap"} == 1
        labels: {severity: warning}
        annotations: {summary: "The archive of shard {{ $labels.shard }} has a gap; see pinkv archive status"}
