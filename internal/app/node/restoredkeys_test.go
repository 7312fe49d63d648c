package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAKeysendThatFailedBeforeARestoreWasProvedIsNeverSent(t *testing.T) {
	t.Run("a steady clock", func(t *testing.T) { failBeforeTheProof(t, 0) })
	t.Run("a fast clock that is put right before the proof", func(t *testing.T) { failBeforeTheProof(t, time.Minute) })
	t.Run("a very fast one", func(t *testing.T) { failBeforeTheProof(t, time.Hour) })
}

func failBeforeTheProof(t *testing.T, fast time.Duration) {
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{Shards: 3, Alone: true})
	s := &stage{World: w, t: t, hub: hub, phone: phones[0]}
	send := func(key string) *op.Payment {
		p, err := s.machine().Keysend(t.Context(), &Keysend{Key: key, Payee: s.phone.ID, Amount: 1000})
		require.NoError(t, err)
		return p
	}
	s.Fund([]*rig.Node{hub}, rig.Coin)
	backup := hub.Backup()
	require.Equal(t, op.PaymentSucceeded, send("k").Status)
	s.phone.Wire.Cut()
	hub.Restore(backup)
	s.Advance(time.Second)
	s.Sim.SetClock(t, fast)
	require.Equal(t, op.PeerOffline, send("k").Failure.Code)
	overloaded, onlyBound := s.machine(), &Keysend{Key: "only bound", Payee: s.phone.ID, Amount: 1000}
	overloaded.meanwhile = func() { overloaded.full = true }
	require.Error(t, errOf(overloaded.Keysend(t.Context(), onlyBound)))
	s.Sim.SetClock(t, -fast)
	s.Heal()
	s.Advance(time.Second)
	require.True(t, hasCode(errOf(s.machine().Keysend(t.Context(), onlyBound)), op.OutcomeUnknown))
	hub.Recover()
	s.Heal()
	s.Mine(6)
	s.Open(hub, rig.Capacity, 0, s.phone.Node)
	again := send("k")
	require.Equal(t, op.PaymentUnknown, again.Status)
	require.Equal(t, 1, again.Attempts, "only some payees refuse a repeat")
	require.Equal(t, op.PaymentUnknown, send(onlyBound.Key).Status)
	require.Equal(t, op.PaymentSucceeded, send("l").Status)
}

func TestAFailedInvoiceIsUnknownAfterARestoreOnlyForAKeyWithNoHistory(t *testing.T) {
	onStage(t, func(s *stage) {
		s.hub.RollBack(s.hub.Backup())
		s.hub.Recover()
		s.wait(30 * time.Hour)
		status := func(ctx context.Context, hash byte) op.PaymentStatus {
			p, err := s.machine().Pay(ctx, &op.Pay{Payee: s.phone.ID, Hash: ln.Hash{hash}, Amount: 1000, FinalDelta: 144, Issued: s.Now().Unix()})
			require.NoError(s.t, err)
			return p.Status
		}
		require.Equal(s.t, op.PaymentUnknown, status(WithoutHistory(s.t.Context()), 1))
		require.Equal(s.t, op.PaymentFailed, status(s.t.Context(), 2))
	})
}

func TestAWithdrawalWithNoHistoryIsNotRepeatedThoughOnlyAMinerHasTheFirst(t *testing.T) {
	onStage(t, func(s *stage) {
		s.Fund([]*rig.Node{s.hub}, rig.Coin)
		withdraw := func(ctx context.Context, key string) error {
			return errOf(s.machine().Withdraw(ctx, &op.Withdraw{Key: key, Script: chaintest.Anyone, Amount: 50_000}))
		}
		bare, old := WithoutHistory(s.t.Context()), s.hub.Backup()
		s.hub.Mute = true
		require.NoError(s.t, withdraw(bare, "rent"))
		s.hub.RollBack(old)
		s.hub.Mute = false
		s.hub.Recover()
		s.Mine(3)
		require.True(s.t, hasCode(withdraw(bare, "rent"), op.OutcomeUnknown))
		require.NoError(s.t, withdraw(s.t.Context(), "with a history"))
	})
}
