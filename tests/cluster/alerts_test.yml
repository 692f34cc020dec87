rule_files: [../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'pinkv_copy_primary{instance="a",shard="0"}', values: "0x15"}
      - {series: 'pinkv_copy_primary{instance="a",shard="1"}', values: "0x15"}
      - {series: 'pinkv_copy_primary{instance="b",shard="1"}', values: "1x15"}
      - {series: 'pinkv_shard_caught_up_copies{instance="b",shard="1"}', values: "2x15"}
      - {series: 'pinkv_copy_disk_bytes{instance="a",shard="0"}', values: "100x15"}
      - {series: 'pinkv_free_disk_bytes{instance="a"}', values: "10x15"}
      - {series: 'pinkv_condition{name="x",severity="unhealthy",shard="1"}', values: "1x15"}
      - {series: 'pinkv_condition{name="y",severity="warning"}', values: "1x15"}
      - {series: 'pinkv_unhealthy_total{name="x"}', values: "1+1x15"}
      - {series: 'pinkv_unhealthy_total{name="z"}', values: "9x15"}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="PinkvShardHasNoPrimary",shard="0"}', value: 1}
          - {labels: '{alertname="PinkvShardLacksCopies",shard="1"}', value: 1}
          - {labels: '{alertname="PinkvDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="PinkvUnhealthy",shard="1"}', value: 1}
          - {labels: '{alertname="PinkvWarning"}', value: 1}
          - {labels: '{alertname="PinkvRepeatedlyUnhealthy"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'pinkv_copy_errors_total{shard="0",code="CLUSTERDOWN"}', values: "0+5x15"}
      - {series: 'pinkv_copy_errors_total{shard="1",code="MOVED"}', values: "0+5x15"}
      - {series: "pinkv_last_backup_timestamp_seconds", values: "60x3000"}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="PinkvRequestsFail",shard="0"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 49h
        exp_samples: [{labels: '{alertname="PinkvBackupOld"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'pinkv_condition{name="slots_lost",severity="warning",shard="2"}', values: "1x3"}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="PinkvSlotsLost",shard="2"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'pinkv_archive_end_timestamp_seconds{shard="0"}', values: "0+60x4"}
      - {series: 'pinkv_archive_end_timestamp_seconds{shard="1"}', values: "0x4"}
      - {series: 'pinkv_condition{name="archive_gap",severity="warning",shard="2"}', values: "1x4"}
      - {series: 'pinkv_standby_lag_seconds{shard="3"}', values: "2+60x4"}
      - {series: 'pinkv_standby_lag_seconds{shard="4"}', values: "2x4"}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="PinkvArchiveBehind",shard="1"}', value: 1}
          - {labels: '{alertname="PinkvArchiveGap",shard="2"}', value: 1}
          - {labels: '{alertname="PinkvStandbyBehind",shard="3"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'pinkv_condition{name="shard_saturated",severity="warning",shard="1"}', values: "1x3"}
      - {series: 'pinkv_shard_hot_slot{shard="1"}', values: "0x3"}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="PinkvShardSaturated",shard="1"}', value: 1}
          - {labels: '{alertname="PinkvHotSlot",shard="1"}', value: 1}
