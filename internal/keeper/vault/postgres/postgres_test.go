package postgres_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/vault"
	"harborlane.example/spliced/internal/keeper/vault/postgres"
	"harborlane.example/spliced/internal/keeper/vault/postgres/postgrestest"
	"harborlane.example/spliced/internal/keeper/vault/vaulttest"
)

func open(t *testing.T, cfg postgres.Config, servers ...*postgrestest.Server) *postgres.Store {
	cfg.URL, cfg.Log = postgrestest.URL(servers...), slog.New(slog.DiscardHandler)
	s, err := postgres.Open(t.Context(), cfg)
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// headOnceBack waits out the connections to a server that has gone.
func headOnceBack(w *vaulttest.Wallet) *vault.Head {
	require.Eventually(w.T, func() bool {
		_, err := w.Call(w.T.Context(), &vault.GetHead{})
		return err == nil
	}, 3*time.Minute, 10*time.Millisecond)
	return w.Head()
}

func TestOnlyAFailoverThatLosesAWriteDeclaresARollback(t *testing.T) {
	for name, lossy := range map[string]bool{"synchronous": false, "behind": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := postgrestest.Start(t)
			standby := primary.Standby(true)
			service := vaulttest.Serve(open(t, postgres.Config{}, primary, standby))
			idle, busy := vaulttest.Enrolled(t, service), vaulttest.Enrolled(t, service)
			idle.Append(1)
			kept := busy.Append(1)
			if lossy {
				primary.Set("synchronous_standby_names", "")
				standby.Kill()
				busy.Append(1)
			}
			primary.Kill()
			if lossy {
				standby.Launch()
			}
			standby.Promote()
			require.Equal(t, lossy, headOnceBack(idle).RolledBack)
			require.Equal(t, kept.Position(), busy.Head().Position)
			busy.Append(1)

			busy.Service = vaulttest.Serve(open(t, postgres.Config{}, standby))
			require.False(t, busy.Head().RolledBack, "a front that starts later does not judge the failover again")
		})
	}
}

// The first front loses a write with its primary, and the second has seen nothing of that.
func TestAnotherFrontHidesNoLoss(t *testing.T) {
	for name, returns := range map[string]bool{"the first stays away": false, "a snapshot is restored, and the first returns late": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := postgrestest.Start(t)
			first := open(t, postgres.Config{}, primary)
			idle, busy := vaulttest.Enrolled(t, vaulttest.Serve(first)), vaulttest.Enrolled(t, vaulttest.Serve(first))
			idle.Append(1)
			behind := primary.Copy(!returns)
			second := vaulttest.Serve(open(t, postgres.Config{}, primary, behind))
			idle.Append(1)
			for range 200 {
				busy.Append(1)
			}
			primary.Kill()
			behind.Launch()
			behind.Promote()
			idle.Service, busy.Service = second, second
			if headOnceBack(busy); returns {
				for range 201 {
					busy.Append(1)
				}
				open(t, postgres.Config{Witnessed: first.Witnessed()}, behind)
			}
			require.True(t, idle.Head().RolledBack)
		})
	}
}

func TestARestoreWhileNoFrontRunsDeclaresARollback(t *testing.T) {
	for _, evidence := range []string{"the front's last writes", "a new timeline"} {
		t.Run(evidence, func(t *testing.T) {
			t.Parallel()
			timeline := evidence == "a new timeline"
			server := postgrestest.Start(t)
			first := open(t, postgres.Config{}, server)
			w := vaulttest.Enrolled(t, vaulttest.Serve(first))
			w.Append(1)
			backup := server.Copy(timeline)
			w.Append(1)
			cfg := postgres.Config{Witnessed: first.Witnessed()}
			server.Kill()
			server.Launch()
			idle := open(t, cfg, server) // This run takes no write.
			w.Service, cfg.Witnessed = vaulttest.Serve(idle), idle.Witnessed()
			require.False(t, w.Head().RolledBack, "a crash loses nothing")

			server.Kill()
			backup.Launch()
			if timeline {
				backup.Promote()
				cfg.Witnessed = postgres.Witness{}
			}
			w.Service = vaulttest.Serve(open(t, cfg, backup))
			require.True(t, w.Head().RolledBack)
		})
	}
}

func TestADumpThatIsRestoredUnderAFrontGivesNoHeadUntilItIsJudged(t *testing.T) {
	t.Parallel()
	server := postgrestest.Start(t)
	store := open(t, postgres.Config{}, server)
	w := vaulttest.Enrolled(t, vaulttest.Serve(store))
	w.Append(1)
	restore := server.Dump()
	w.Append(1)
	restore()
	if head, err := link.Ask[vault.Head](t.Context(), w, &vault.GetHead{}); err == nil {
		require.True(t, head.RolledBack)
	}
	require.NoError(t, store.Check(t.Context()))
	require.True(t, w.Head().RolledBack)
}

func TestNoWriteIsAcknowledgedWithoutTheStandby(t *testing.T) {
	const waiting = `from pg_stat_activity where wait_event = 'SyncRep'`
	for name, release := range map[string]func(*postgrestest.Server){
		"the wait is cancelled":  func(s *postgrestest.Server) { s.Until("select bool_and(pg_cancel_backend(pid)) " + waiting) },
		"the standby is dropped": func(s *postgrestest.Server) { s.Set("synchronous_standby_names", "") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := postgrestest.Start(t)
			standby := primary.Standby(true)
			w := vaulttest.Enrolled(t, vaulttest.Serve(open(t, postgres.Config{NeedsStandby: true}, primary)))
			write := vaulttest.After(w.Append(1).Position(), 1)
			standby.Kill()
			ended := make(chan error)
			go func() {
				_, err := w.Call(t.Context(), write)
				ended <- err
			}()
			primary.Until("select count(*) > 0 " + waiting)
			release(primary)
			require.Error(t, <-ended)
			require.Equal(t, write.Position(), w.Head().Position, "it is visible all the same")

			standby.Launch()
			primary.Set("synchronous_standby_names", "*")
			require.Equal(t, write.Position(), w.Ask(write).Position)
		})
	}
}

// PostgreSQL's commits wait only once its checkpointer has read the setting.
func TestNoWriteIsAcknowledgedThatPostgreSQLHasNotWaitedFor(t *testing.T) {
	t.Parallel()
	primary := postgrestest.Start(t)
	standby := primary.Standby(false)
	primary.Suspend("checkpointer")
	primary.Set("synchronous_standby_names", "*")
	w := vaulttest.Enrolled(t, vaulttest.Serve(open(t, postgres.Config{NeedsStandby: true}, primary)))
	write := vaulttest.After(w.Append(1).Position(), 1)
	standby.Suspend("walreceiver")

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := w.Call(ctx, write)
	require.Error(t, err)
}

func TestAStartRefusesARoleThatCannotSeeTheStandby(t *testing.T) {
	t.Parallel()
	primary := postgrestest.Start(t)
	primary.Standby(true)
	primary.Exec("create role plain login; grant create on schema public to plain")
	cfg := postgres.Config{URL: postgrestest.URL(primary) + "&user=plain", NeedsStandby: true}
	_, err := postgres.Open(t.Context(), cfg)
	require.ErrorIs(t, err, postgres.ErrNoStats)

	primary.Exec("grant pg_read_all_stats to plain")
	s, err := postgres.Open(t.Context(), cfg)
	require.NoError(t, err)
	require.NoError(t, s.Close())
}

func TestAStartRefusesAnUnsafeOrForeignDatabase(t *testing.T) {
	t.Parallel()
	server := postgrestest.Start(t)
	open(t, postgres.Config{}, server)
	_, err := postgres.Open(t.Context(), postgres.Config{URL: postgrestest.URL(server), NeedsStandby: true})
	require.ErrorIs(t, err, postgres.ErrNoStandby)
	_, err = postgres.Open(t.Context(), postgres.Config{URL: postgrestest.URL(server), Owner: curve.Point{2}})
	require.ErrorContains(t, err, "belongs to the vault")
}
