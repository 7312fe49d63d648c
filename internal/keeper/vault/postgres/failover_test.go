package postgres_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/vault/postgres"
	"harborlane.example/spliced/internal/keeper/vault/postgres/postgrestest"
	"harborlane.example/spliced/internal/keeper/vault/vaulttest"
	"harborlane.example/spliced/internal/lab/openbugs"
)

// check is a front's, with its deadline.
func check(t *testing.T, s *postgres.Store) error {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	return s.Check(ctx)
}

func TestAFrontFollowsAFailoverHoweverTheOldPrimaryFails(t *testing.T) {
	for name, fail := range map[string]func(*testing.T, *postgres.Store, *postgrestest.Server, *postgrestest.Server){
		"it starts again": func(_ *testing.T, _ *postgres.Store, old, next *postgrestest.Server) {
			old.Kill()
			next.Promote()
			old.Launch()
		},
		"it hangs": func(_ *testing.T, _ *postgres.Store, old, next *postgrestest.Server) {
			old.Hang()
			next.Promote()
		},
		"it loses its standby, and then hangs": func(t *testing.T, s *postgres.Store, old, next *postgrestest.Server) {
			next.Kill()
			for range 2 { // The second leaves a new connection that waits in its commit.
				require.Error(t, check(t, s))
			}
			old.Hang()
			next.Launch()
			next.Promote()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old := postgrestest.Start(t)
			silent := postgrestest.Start(t)
			silent.Hang() // Waiting for it and for the old primary in turn takes longer than a check may.
			next := old.Standby(true)
			store := open(t, postgres.Config{}, old, silent, next)
			w := vaulttest.Enrolled(t, vaulttest.Serve(store))
			kept := w.Append(1)
			var hearing sync.WaitGroup
			asked, hear := context.WithCancel(t.Context())
			defer hearing.Wait()
			defer hear()
			hearing.Go(func() { store.HearAsks(asked, func(curve.Point) { hear() }) })
			old.Until(`select exists (select from pg_stat_activity where query like 'listen %')`)

			fail(t, store, old, next)
			require.Eventually(t, func() bool { return check(t, store) == nil }, 3*time.Minute, time.Millisecond)
			head := w.Head()
			require.Equal(t, kept.Position(), head.Position)
			require.False(t, head.RolledBack)
			w.Append(1)
			require.Eventually(t, func() bool { return store.AskToSeal(t.Context(), w.Key) == nil && asked.Err() != nil }, 3*time.Minute, 50*time.Millisecond)
			open(t, postgres.Config{}, old, silent, next)
		})
	}
}

func TestAYoungFrontThatIsDownAtAPromotionHidesNoLoss(t *testing.T) {
	require.True(t, declaresAYoungFrontsLoss(t, false))
}

func TestOpenBugAFrontThatIsCutOffWithAStandbyVouchesForIt(t *testing.T) {
	openbugs.Expect(t, "roll-14", declaresAYoungFrontsLoss(t, true), "a failover that loses a write declares a rollback")
}

// declaresAYoungFrontsLoss promotes a standby that lacks all of a front's run. cutOff keeps the older front from the primary meanwhile.
func declaresAYoungFrontsLoss(t *testing.T, cutOff bool) bool {
	t.Parallel()
	primary := postgrestest.Start(t)
	standby := primary.Standby(true)
	old := open(t, postgres.Config{}, primary, standby)
	wallet := vaulttest.Enrolled(t, vaulttest.Serve(old))
	wallet.Append(1)
	primary.Set("synchronous_standby_names", "")
	standby.Kill()

	// The old front gives a verdict only while the young one is seen to wait for it.
	ctx, opened := context.WithCancel(t.Context())
	var checking sync.WaitGroup
	checking.Go(func() {
		for ; ctx.Err() == nil && !cutOff; time.Sleep(10 * time.Millisecond) {
			if primary.Holds(`select exists (select from vault_counters where counter = 0 and count > 1 and run <> '` + old.Witnessed().Run + `')`) {
				_ = check(t, old)
			}
		}
	})
	patience := time.Hour
	if cutOff {
		patience = time.Millisecond
	}
	young := open(t, postgres.Config{IntroduceWithin: patience}, primary)
	opened()
	checking.Wait()
	served := wallet.Service
	wallet.Service = vaulttest.Serve(young)
	wallet.Append(1)
	primary.Kill()
	standby.Launch()
	standby.Promote()
	wallet.Service = served
	return headOnceBack(wallet).RolledBack
}
