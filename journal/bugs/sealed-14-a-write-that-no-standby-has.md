# sealed-14: on mainnet the vault acknowledged a write that no standby had

Found by the model that tested the vault. A standby was named again while the checkpointer was held up, or the server had `max_wal_senders = 0`. A write was acknowledged, and the promoted standby lacked it.

**Cause.** The vault read `synchronous_standby_names`. PostgreSQL waits by a shared flag that only its checkpointer sets.

**Fix.** After each commit the vault waits until `pg_stat_replication` shows a synchronous standby that has flushed the log that far. A role that cannot see those columns is refused at the start, with the `GRANT` that it needs.

| Without the grant | Why not |
| --- | --- |
| Check that some sender is connected | It passes the script, and not a standby that is connected and stalled |
| Wait for a checkpoint that is later than the last reload | Each reload would stop all wallets for up to 5 minutes |
| Ask the standbys | The URL need not name them, and they do not know whether they are synchronous |

**Tests.** `TestNoWriteIsAcknowledgedThatPostgreSQLHasNotWaitedFor`, `TestAStartRefusesARoleThatCannotSeeTheStandby`. The script's role needs the grant too (`journal/amendments/sealed-14.patch`).

**Cost.** A mainnet vault's operator runs one `GRANT` before the upgrade. Under load a write can wait for the standby to flush a later commit too. That has not been measured.
