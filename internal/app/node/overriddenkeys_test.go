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

func (s *stage) keysend(ctx context.Context, key string) (*op.Payment, error) {
	return s.machine().Keysend(ctx, &Keysend{Key: key, Payee: s.phone.ID, Amount: 1000})
}

func TestAFailureThatAnOverridesLostRecordsMayHaveRepeatedIsUnknown(t *testing.T) {
	onStage(t, func(s *stage) {
		ctx := s.t.Context()
		send := func(key string) *op.Payment {
			s.wait(10 * time.Second)
			p, err := s.keysend(ctx, key)
			require.NoError(s.t, err)
			return p
		}
		status := func(key string) op.PaymentStatus {
			p, err := s.machine().GetPaymentByKey(ctx, &op.FindKey{Key: key})
			require.NoError(s.t, err)
			list, err := s.machine().Payments(ctx, Page{Size: 10, Filter: op.Filter{Status: string(p.Status)}})
			require.NoError(s.t, err)
			require.Contains(s.t, list.Items, *p)
			return p.Status
		}
		s.phone.Wire.Cut()
		require.Equal(s.t, op.PaymentFailed, send("repeated").Status)
		require.Equal(s.t, op.PaymentFailed, send("left").Status)
		old := s.hub.Backup()
		s.Heal()
		require.Equal(s.t, op.PaymentSucceeded, send("repeated").Status)
		s.phone.Stop()
		s.hub.Overrule(old)
		s.wait(time.Minute)
		require.Equal(s.t, op.PaymentUnknown, status("repeated"))
		require.Equal(s.t, op.PeerOffline, send("repeated").Failure.Code, "it can still be tried")
		require.Equal(s.t, op.PaymentUnknown, status("repeated"))
		require.Equal(s.t, op.PaymentFailed, send("new").Status)
		require.Equal(s.t, op.PaymentFailed, status("new"))
		require.Equal(s.t, op.PaymentUnknown, status("left"))
		s.Sim.Skip(31 * 24 * time.Hour)
		s.hub.Crash()
		require.Equal(s.t, op.PaymentFailed, status("left"), "no row has changed")
	})
}

func TestAKeyWithNoHistoryIsUnknownAfterAnOverride(t *testing.T) {
	onStage(t, func(s *stage) {
		bare, old := WithoutHistory(s.t.Context()), s.hub.Backup()
		require.NoError(s.t, errOf(s.keysend(bare, "lost")))
		s.phone.Stop()
		s.hub.Overrule(old)
		s.wait(time.Minute)
		s.hub.Crash()
		require.True(s.t, hasCode(errOf(s.keysend(bare, "lost")), op.OutcomeUnknown))
		require.NoError(s.t, errOf(s.keysend(s.t.Context(), "with a history")))

		invoice := &op.Pay{Key: "invoice", Payee: s.phone.ID, Hash: ln.Hash{1}, Amount: 1000, FinalDelta: 144, Issued: s.Now().Unix()}
		expired, err := s.machine().pay(bare, s.Now(), *invoice, op.BadField("invoice", "has expired"))
		require.NoError(s.t, err)
		require.Equal(s.t, op.PaymentUnknown, expired.Status)

		r, err := s.machine().Recovery(bare)
		require.NoError(s.t, err)
		require.Equal(s.t, op.Recovery{AwaitsRetries: true}, *r)
		for _, g := range s.hub.Groups {
			require.Equal(s.t, &op.Recovery{}, g.Ask(&op.Recover{RetriesEnded: true}))
		}
		s.hub.Crash()
		require.NoError(s.t, errOf(s.keysend(bare, "new")))
		require.True(s.t, hasCode(errOf(s.keysend(bare, "lost")), op.OutcomeUnknown))
	})
}

// The key is bound on a shard, and that binding outlasts the loss.
func TestAWithdrawalWithNoHistoryIsNotRepeatedIfOnlyTheWalletHasLostIt(t *testing.T) {
	for name, lose := range map[string]func(*rig.Node, rig.Disk){
		"an override": func(hub *rig.Node, old rig.Disk) { hub.Overrule(old, hub.Control()) },
		"a restore": func(hub *rig.Node, old rig.Disk) {
			hub.RollBack(old)
			hub.Recover()
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) {
				s.Fund([]*rig.Node{s.hub}, rig.Coin)
				withdraw := func(ctx context.Context, key string, limit ln.Sat) error {
					return errOf(s.machine().Withdraw(ctx, &op.Withdraw{Key: key, Script: chaintest.Anyone, Amount: 50_000, FeeLimit: limit}))
				}
				bare := WithoutHistory(s.t.Context())
				require.NoError(s.t, withdraw(bare, "kept", 0))
				s.Mine(3)
				require.Error(s.t, withdraw(bare, "rent", 1))
				s.wait(time.Minute)
				old := s.hub.Backup()
				s.hub.Mute = true
				require.NoError(s.t, withdraw(bare, "rent", 0))
				lose(s.hub, old)
				s.hub.Mute = false
				s.Mine(3)
				require.True(s.t, hasCode(withdraw(bare, "rent", 0), op.OutcomeUnknown))
				require.NoError(s.t, withdraw(bare, "kept", 0))
				require.NoError(s.t, withdraw(s.t.Context(), "with a history", 0))
			})
		})
	}
}
