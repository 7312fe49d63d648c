package postgres

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
)

// The faults of a server on which one lost disk could lose an acknowledged write.
var (
	ErrNoStandby = errors.New("the server must have fsync on, max_wal_senders above 0, and a standby in synchronous_standby_names")
	ErrNoStats   = errors.New("the vault cannot see what the standbys have flushed; run GRANT pg_read_all_stats TO its role")
)

// The wait between two looks at the standbys doubles between these.
const minLook, maxLook = 500 * time.Microsecond, 100 * time.Millisecond

// awaitStandby follows a commit, and returns nil once a synchronous standby has flushed it. The commit itself does not
// show that: PostgreSQL waits by a flag that follows the settings only when its checkpointer has read them.
func awaitStandby(ctx context.Context, conn *pgx.Conn) error {
	const query = `
		select
			current_setting('synchronous_standby_names') <> '' and current_setting('fsync') = 'on' and current_setting('max_wal_senders') <> '0',
			pg_has_role('pg_read_all_stats', 'usage'),
			committed::text,
			exists (select from pg_stat_replication where sync_state in ('sync', 'quorum') and flush_lsn >= committed)
		from coalesce($1::text::pg_lsn, pg_current_wal_flush_lsn()) committed`
	var committed *string
	for pause := minLook; ; pause = min(2*pause, maxLook) {
		var named, sees, flushed bool
		switch err := conn.QueryRow(ctx, query, committed).Scan(&named, &sees, &committed, &flushed); {
		case err != nil:
			return err
		case !named:
			return ErrNoStandby
		case !sees:
			return ErrNoStats
		case flushed:
			return nil
		}
		time.Sleep(pause) // The next query heeds ctx.
	}
}
