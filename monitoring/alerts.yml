# Alert rules for Prometheus. docs/alerts.md says what to do for each.
groups:
  - name: spliced
    rules:
      - alert: SplicedMachineDown
        expr: up{job="spliced"} == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "A machine does not answer its scrape" }
      - alert: SplicedMachineKeepsRestarting
        # A supervisor restarts a killed process before SplicedMachineDown fires.
        expr: changes(process_start_time_seconds{job="spliced"}[1h]) > 2
        labels: { severity: page }
        annotations: { summary: "A machine has restarted three times in an hour" }
      - alert: SplicedGroupsBlocked
        # A machine that is cut off knows no leader, while the others serve every channel.
        expr: min by (job) (spliced_groups_without_leader) > 0 or max by (job) (spliced_groups_blocked - spliced_groups_without_leader) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Some channels carry no payments, and nobody watches their deadlines" }
      - alert: SplicedMachineUnreachable
        expr: min by (job, machine) (spliced_machine_reachable) == 0
        for: 2m
        labels: { severity: warn }
        annotations: { summary: "One machine cannot reach another" }
      - alert: SplicedUnderReplicated
        expr: min by (job) (spliced_groups_under_replicated) > 0
        for: 15m
        labels: { severity: warn }
        annotations: { summary: "Some groups have fewer replicas than they should" }
      - alert: SplicedThreeReplicas
        expr: max by (job) (spliced_cluster_replicas) == 3
        for: 1h
        labels: { severity: warn }
        annotations: { summary: "A restart beside one dead machine can stop the hub" }
      - alert: SplicedZoneHoldsMajority
        expr: min by (job) (spliced_groups_zone_majority) > 0
        for: 15m
        labels: { severity: warn }
        annotations: { summary: "Losing one zone could lose confirmed payments" }
      - alert: SplicedMachineUnwell
        expr: max by (job, machine) (spliced_machine_slow) == 1 or max by (job, machine) (spliced_machine_unfit) == 1
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "A machine has given up its leads" }
      - alert: SplicedPanic
        expr: increase(spliced_panics_total[1h]) > 0 or sum by (job, instance) (spliced_quarantined) > 0
        labels: { severity: page }
        annotations: { summary: "Some input has met a bug, and may be refused" }
      - alert: SplicedShardUnattended
        expr: spliced_shards_unattended > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "A shard is not reading the chain, so only penalties are published for its channels" }
      - alert: SplicedBreachWhileUnattended
        expr: increase(spliced_unattended_breaches_total[1h]) > 0 or spliced_unattended_channels_unreadable > 0
        labels: { severity: page }
        annotations: { summary: "A peer has cheated on such a shard, or one of its channels cannot be watched" }
      - alert: SplicedDiskDamaged
        expr: increase(spliced_damage_found_total[1d]) > 0
        labels: { severity: warn }
        annotations: { summary: "A machine's disk has returned damaged data" }
      - alert: SplicedReplicasDiffer
        expr: increase(spliced_replicas_diverged_total[1d]) > 0
        labels: { severity: page }
        annotations: { summary: "A replica has had other rows than the rest of its group" }
      - alert: SplicedDamageUnrepaired
        expr: spliced_groups_damaged > 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "A damaged replica cannot be replaced yet" }
      - alert: SplicedBackfillStuck
        expr: spliced_groups_backfilling > 0 and rate(spliced_backfilled_bytes_total[5m]) == 0
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "A new replica gets its penalty history from nobody" }
      - alert: SplicedPenaltyHistoryLost
        expr: increase(spliced_penalty_histories_lost_total[1d]) > 0
        labels: { severity: page }
        annotations: { summary: "A shard has gone on without its older penalty history" }
      - alert: SplicedChainBlind
        expr: max by (job, instance) (spliced_chain_blind) == 1
        for: 5m
        labels: { severity: page }
        annotations: { summary: "A machine cannot see the chain" }
      - alert: SplicedRemoteMarkFailing
        expr: spliced_remote_mark_failing == 1
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "A machine cannot reach its freshness mark in the vault" }
      - alert: SplicedServiceUnchosen
        expr: spliced_services_unchosen > 0
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "A node on mainnet has neither named nor declined its vault or tower" }
      - alert: SplicedBehindTheChain
        expr: max by (job) (spliced_blocks_behind) > 2
        for: 10m
        labels: { severity: page }
        annotations: { summary: "The node has not read the latest blocks" }
      - alert: SplicedRecoveryNeeded
        expr: max by (job) (spliced_recovery_needed) > 0
        labels: { severity: page }
        annotations: { summary: "The node runs on a stale backup, and has stopped its payments" }
      - alert: SplicedChannelAlarm
        expr: max by (job) (spliced_channels_alarmed) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "A channel needs attention" }
      - alert: SplicedManyForceCloses
        expr: max by (job) (spliced_channels{status="force_closing"}) > 5 + 0.002 * max by (job) (spliced_channels{status="open"})
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "Many channels are closing by force" }
      - alert: SplicedReserveLow
        expr: max by (job) (spliced_wallet_balance_sat{kind="anchor_reserve"}) < 0.5 * max by (job) (spliced_anchor_reserve_wanted_sat)
        for: 1h
        labels: { severity: page }
        annotations: { summary: "The reserve for the fees of closes is under half of its setting" }
      - alert: SplicedStrangersNearLimit
        expr: max by (job) (spliced_stranger_stake_sat) > 0.8 * max by (job) (spliced_stranger_limit_sat) or max by (job) (spliced_payee_stake_sat) > 0.8 * max by (job) (spliced_payee_limit_sat)
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "Strangers have most of one of their limits at stake" }
      - alert: SplicedRoutingPeerDegraded
        expr: max by (job, node_id) (spliced_routing_peer_channels) < 2
        for: 30m
        labels: { severity: warn }
        annotations: { summary: "A routing peer has fewer than two usable channels" }
      - alert: SplicedNoFreeCoins
        expr: max by (job) (spliced_wallet_free_coins) == 0
        for: 2h
        labels: { severity: warn }
        annotations: { summary: "The wallet has no free coin" }
      - alert: SplicedSurplusUnswept
        expr: max by (job) (spliced_wallet_surplus_sat) > 0
        for: 2h
        labels: { severity: warn }
        annotations: { summary: "Money for cold storage has stayed in the wallet for two hours" }
      - alert: SplicedSettlementStuck
        expr: max by (job) (spliced_settlement_age_seconds{stage="preparing"}) > 1800 or max by (job) (spliced_settlement_age_seconds{stage="unconfirmed"}) > 10800
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "A settlement has no transaction after half an hour, or no block after three hours" }
      - alert: SplicedSplicesPileUp
        expr: max by (job) (spliced_splices_waiting) > 600
        for: 2h
        labels: { severity: warn }
        annotations: { summary: "Over 600 splices have waited for two hours" }
      - alert: SplicedForwardsFail
        expr: sum by (job) (rate(spliced_forward_failures_total{cause!~"rejected|peer_offline"}[5m])) > 0.1 + 0.05 * sum by (job) (rate(spliced_forwards_total[5m]))
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "The hub itself fails over a twentieth of its forwards" }
      - alert: SplicedPeersGone
        expr: max by (job) (spliced_peers_connected) < 0.5 * max by (job) (avg_over_time(spliced_peers_connected[30m] offset 10m)) - 5
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "Half of the connected peers have gone" }
      - alert: SplicedDiskFilling
        expr: predict_linear(spliced_disk_free_bytes[6h], 3 * 86400) < spliced_disk_needed_bytes
        for: 1h
        labels: { severity: warn }
        annotations: { summary: "A disk will be full within three days" }
      - alert: SplicedDiskFull
        expr: spliced_short_of_disk == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "A machine refuses new payments for want of disk space" }
      - alert: SplicedNoBallast
        expr: spliced_disk_ballast_bytes == 0
        for: 15m
        labels: { severity: warn }
        annotations: { summary: "A machine could not start again if its disk filled" }
      - alert: SplicedMemoryLow
        expr: max_over_time(spliced_memory_near_limit[5m]) == 1
        labels: { severity: page }
        annotations: { summary: "A machine is near its memory limit" }
      - alert: SplicedVersionsDiffer
        expr: count by (job) (count by (job, version) (spliced_build_info)) > 1
        for: 1h
        labels: { severity: warn }
        annotations: { summary: "The machines run different versions" }
      - alert: SplicedUpgradeUnfinished
        expr: max by (job) (spliced_upgrade) == 1
        for: 7d
        labels: { severity: warn }
        annotations: { summary: "An upgrade has not been finalized for a week" }
      - alert: SplicedMoveStuck
        expr: max by (job) (spliced_oldest_move_seconds) > 6 * 3600
        labels: { severity: warn }
        annotations: { summary: "A split of a shard has taken six hours" }
      - alert: SplicedWebhookFailing
        expr: max by (job) (spliced_webhook_failing_seconds) > 300
        labels: { severity: page }
        annotations: { summary: "A webhook has failed for five minutes" }
      - alert: SplicedBackupOld
        expr: time() - max by (job) (max_over_time(spliced_last_backup_timestamp_seconds[2d])) > 2 * 86400
        for: 1h
        labels: { severity: warn }
        annotations: { summary: "No backup has been taken for two days" }
      - alert: SplicedCertificateExpiring
        expr: spliced_certificate_left_seconds < 14 * 86400
        labels: { severity: warn }
        annotations: { summary: "The API's certificate expires within two weeks" }
      - alert: SplicedCertificateUnusable
        expr: spliced_certificate_unusable == 1
        for: 5m
        labels: { severity: page }
        annotations: { summary: "A machine cannot use its certificate's files, and could not start again" }
      - alert: SplicedFiguresMissing
        expr: count by (job) (spliced_build_info) unless on (job) spliced_census_age_seconds < 300
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "No machine has fresh figures for the whole node" }
