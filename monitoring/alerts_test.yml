rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  # Each series is sound for an hour, and then shows its fault.
  - interval: 1m
    input_series:
      - { series: 'up{job="spliced",instance="a"}', values: 1x60 0x180 }
      - { series: 'spliced_groups_blocked{job="spliced",instance="a"}', values: 0x240 }
      - { series: 'spliced_groups_without_leader{job="spliced",instance="a"}', values: 0x60 3x180 }
      - { series: 'spliced_machine_reachable{job="spliced",instance="a",machine="1"}', values: 1x60 0x180 }
      - { series: 'spliced_groups_under_replicated{job="spliced",instance="a"}', values: 0x60 49x180 }
      - { series: 'spliced_groups_zone_majority{job="spliced",instance="a"}', values: 0x60 49x180 }
      - { series: 'spliced_machine_slow{job="spliced",instance="a",machine="1",part="disk"}', values: 0x240 }
      - { series: 'spliced_machine_unfit{job="spliced",instance="a",machine="1"}', values: 0x60 1x180 }
      - { series: 'spliced_chain_blind{job="spliced",instance="a",reason="stale"}', values: 0x60 1x180 }
      - { series: 'spliced_remote_mark_failing{job="spliced",instance="a"}', values: 0x60 1x180 }
      - { series: 'spliced_services_unchosen{job="spliced",instance="a"}', values: 0x60 1x180 }
      - { series: 'spliced_blocks_behind{job="spliced",instance="a"}', values: 1x60 3x180 }
      - { series: 'spliced_recovery_needed{job="spliced",instance="a"}', values: 0x60 1x180 }
      - { series: 'spliced_channels_alarmed{job="spliced",instance="a"}', values: 0x60 1x180 }
      - { series: 'spliced_channels{job="spliced",instance="a",status="open"}', values: 50000x240 }
      - { series: 'spliced_channels{job="spliced",instance="a",status="force_closing"}', values: 40x60 400x180 }
      - { series: 'spliced_anchor_reserve_wanted_sat{job="spliced",instance="a"}', values: 1000000x240 }
      - { series: 'spliced_wallet_balance_sat{job="spliced",instance="a",kind="anchor_reserve"}', values: 1000000x60 400000x180 }
      - { series: 'spliced_stranger_limit_sat{job="spliced",instance="a"}', values: 10000000x240 }
      - { series: 'spliced_stranger_stake_sat{job="spliced",instance="a"}', values: 7000000x60 9000000x180 }
      - { series: 'spliced_routing_peer_channels{job="spliced",instance="a",node_id="02"}', values: 2x60 1x180 }
      - { series: 'spliced_wallet_free_coins{job="spliced",instance="a"}', values: 16x60 0x180 }
      - { series: 'spliced_settlement_age_seconds{job="spliced",instance="a",stage="preparing"}', values: 20x60 0x180 }
      - { series: 'spliced_settlement_age_seconds{job="spliced",instance="a",stage="unconfirmed"}', values: 1200+60x240 }
      - { series: 'spliced_splices_waiting{job="spliced",instance="a"}', values: 300x60 900x180 }
      - { series: 'spliced_forwards_total{job="spliced",instance="a",outcome="settled"}', values: 0+6000x240 }
      - { series: 'spliced_forward_failures_total{job="spliced",instance="a",cause="rejected"}', values: 0+900x240 }
      - { series: 'spliced_forward_failures_total{job="spliced",instance="a",cause="busy"}', values: 0x60 0+900x180 }
      - { series: 'spliced_peers_connected{job="spliced",instance="a"}', values: 20000x220 3000x20 }
      - { series: 'spliced_disk_needed_bytes{job="spliced",instance="a"}', values: 1000x240 }
      - { series: 'spliced_disk_free_bytes{job="spliced",instance="a"}', values: 900000x60 900000-1000x180 }
      - { series: 'spliced_short_of_disk{job="spliced",instance="a"}', values: 0x60 1x180 }
      - { series: 'spliced_build_info{job="spliced",instance="a",version="v1"}', values: 1x240 }
      - { series: 'spliced_build_info{job="spliced",instance="b",version="v2"}', values: _x60 1x180 }
      - { series: 'spliced_census_age_seconds{job="spliced",instance="a"}', values: 10x60 10+60x180 }
      - { series: 'spliced_panics_total{job="spliced",instance="a"}', values: 0x200 2x40 }
      - { series: 'spliced_quarantined{job="spliced",instance="a",kind="peer"}', values: 0x200 1x40 }
      - { series: 'spliced_shards_unattended{job="spliced",instance="a"}', values: 0x60 2x180 }
      - { series: 'spliced_unattended_breaches_total{job="spliced",instance="a"}', values: 0x200 1x40 }
      - { series: 'spliced_disk_ballast_bytes{job="spliced",instance="a"}', values: 33554432x60 0x180 }
      - { series: 'spliced_memory_near_limit{job="spliced",instance="a"}', values: 0x60 1x180 }
      - { series: 'spliced_damage_found_total{job="spliced",instance="a"}', values: 0x60 1x180 }
      - { series: 'spliced_replicas_diverged_total{job="spliced",instance="a"}', values: 0x60 1x180 }
      - { series: 'spliced_groups_damaged{job="spliced",instance="a"}', values: 0x60 1x180 }
      - { series: 'spliced_webhook_failing_seconds{job="spliced",instance="a"}', values: 60x60 0+60x180 }
      - { series: 'spliced_certificate_left_seconds{job="spliced",instance="a"}', values: 1215000-60x240 }
      - { series: 'spliced_certificate_unusable{job="spliced",instance="a"}', values: 0x60 1x180 }
      - { series: 'spliced_wallet_surplus_sat{job="spliced",instance="a"}', values: 0x60 900000x180 }
      - { series: 'spliced_cluster_replicas{job="spliced",instance="a"}', values: 4x60 3x180 }
      - { series: 'spliced_groups_backfilling{job="spliced",instance="a"}', values: 0x30 4x210 }
      - { series: 'spliced_backfilled_bytes_total{job="spliced",instance="a"}', values: 0+1000x60 60000x180 }
      - { series: 'process_start_time_seconds{job="spliced",instance="a"}', values: 1x30 2x30 3+1x180 }
    promql_expr_test:
      - expr: count(ALERTS) or vector(0)
        eval_time: 59m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 230m
        exp_samples: [{ labels: "{}", value: 40 }]
  # One machine is cut off, and then the leader that the others know commits nothing.
  - interval: 1m
    input_series:
      - { series: 'spliced_groups_without_leader{job="spliced",instance="a"}', values: 5x20 }
      - { series: 'spliced_groups_blocked{job="spliced",instance="a"}', values: 5x20 }
      - { series: 'spliced_groups_without_leader{job="spliced",instance="b"}', values: 0x20 }
      - { series: 'spliced_groups_blocked{job="spliced",instance="b"}', values: 0x10 1x10 }
    alert_rule_test:
      - { eval_time: 9m, alertname: SplicedGroupsBlocked }
      - eval_time: 19m
        alertname: SplicedGroupsBlocked
        exp_alerts:
          - exp_labels: { job: spliced, severity: page }
            exp_annotations: { summary: "Some channels carry no payments, and nobody watches their deadlines" }
  - interval: 5m
    input_series:
      - { series: 'spliced_upgrade{job="spliced",instance="a",stage="unfinalized"}', values: 1x2100 }
    alert_rule_test:
      - { eval_time: 6d, alertname: SplicedUpgradeUnfinished }
      - eval_time: 7d1h
        alertname: SplicedUpgradeUnfinished
        exp_alerts:
          - exp_labels: { job: spliced, severity: warn }
            exp_annotations: { summary: "An upgrade has not been finalized for a week" }
  # A machine sends a backup after an hour, and forgets that at its restart.
  - interval: 5m
    input_series:
      - { series: 'spliced_last_backup_timestamp_seconds{job="spliced",instance="a"}', values: 0x12 3600x12 0x800 }
    alert_rule_test:
      - { eval_time: 2d1h, alertname: SplicedBackupOld }
      - eval_time: 2d4h
        alertname: SplicedBackupOld
        exp_alerts:
          - exp_labels: { job: spliced, severity: warn }
            exp_annotations: { summary: "No backup has been taken for two days" }
