# Cases for `promtool test rules`.
rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 5m
tests:
  # Backups stop after an hour, and the nodes then restart and forget the last one.
  - interval: 5m
    input_series:
      - {series: torpor_backup_followed_timestamp_seconds, values: 0+300x12 0+0x400}
      - {series: torpor_backup_timestamp_seconds, values: 0+300x12 0+0x400}
    promql_expr_test:
      - expr: min_over_time((count(ALERTS{alertname=~"TorporBackup.*", alertstate="firing"}) or vector(0))[30h:5m]) > bool 0
        eval_time: 32h
        exp_samples: [{labels: "{}", value: 1}]
