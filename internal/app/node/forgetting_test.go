package node

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOldRefusalsAreForgotten(t *testing.T) {
	onStage(t, func(s *stage) {
		control := s.hub.Control()
		refuse := func(batch string) {
			for i := range 200 {
				control.Call(&op.Keyed{Request: &op.Withdraw{Key: fmt.Sprint(batch, i)}, Refusal: op.Errorf(op.Busy, "not now")})
				s.Run()
			}
		}
		refuse("old")
		s.hub.Stop()
		s.Sim.Skip(29 * 24 * time.Hour)
		s.hub.Restart()
		refuse("young")
		require.Len(s.t, control.Keys("Rf"), 400)
		s.hub.Stop()
		s.Sim.Skip(2 * 24 * time.Hour)
		s.hub.Restart()
		refuse("new")
		require.Empty(s.t, control.Keys("Rfkold"))
		require.Len(s.t, control.Keys("Rf"), 400)
	})
}

func TestAFinalFailureThatIsSetAsideOutlastsTheFirstPruning(t *testing.T) {
	onStage(t, func(s *stage) {
		preimage := ln.Preimage{1}
		pay := func(key string) *op.Payment {
			call := s.hub.Call(&op.Pay{Key: key, Payee: s.phone.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: rig.Half.Msat(), FinalDelta: 200})
			s.wait(time.Minute)
			return rig.Answer[op.Payment](s.World, call)
		}
		require.Equal(s.t, op.InsufficientFunds, pay("k1").Failure.Code)
		s.phone.Pay(s.phone.Far, rig.Half.Msat()/2).Succeeds()
		s.phone.Wire.Cut()
		require.Equal(s.t, op.PeerOffline, pay("k2").Failure.Code)
		s.prunePayments(s.Now())
		s.Heal()
		require.Equal(s.t, op.PaymentFailed, pay("k1").Status)
	})
}

func TestAKeysendWhoseInvoiceWasPrunedIsNotTakenAgain(t *testing.T) {
	onStage(t, func(s *stage) {
		preimage := ln.Preimage(sha256.Sum256(nil))
		pay := func(from *rig.End) op.PaymentStatus {
			call := from.Call(&op.Pay{Key: "k", Payee: s.hub.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: 1_000_000, FinalDelta: 200})
			s.wait(time.Minute)
			return rig.Answer[op.Payment](s.World, call).Status
		}
		require.Equal(s.t, op.PaymentSucceeded, pay(s.phone))
		for _, g := range s.hub.Groups[1:] {
			g.Ask(&op.Prune{Before: s.Now(), Table: op.InvoiceTable})
		}
		other := s.Node("other", rig.Options{})
		require.Equal(s.t, op.PaymentFailed, pay(s.Open(s.hub, 1_000_000, 500_000_000, other)[0].Far))
	})
}

func TestCallsAreNotDatedFromAFreezeLongPastWhileOthersFollow(t *testing.T) {
	now := time.Now()
	a := &arrivals{ran: now}
	for range 100 {
		now = now.Add(2 * stall)
		require.GreaterOrEqual(t, now.Sub(a.earliest(now)), 2*stall, "a call may be as old as the latest")
		for range 10 {
			now = now.Add(beat)
			require.Less(t, now.Sub(a.earliest(now)), 3*backlog)
		}
	}
}
