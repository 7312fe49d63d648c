package settlement_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

var seeds = flag.Uint64("seeds", 6, "how many random runs to make")

// paid is a payment over one channel.
type paid struct {
	*rig.Payment
	from   *rig.End
	amount ln.Msat
}

// Payments, settlements, standard splices, bumps, blocks and faults, in any order. Honest nodes must
// never warn each other, and every balance must follow from what each node told its user.
func TestRandomRuns(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &harbor{}
			h.World, h.hub, h.phones = rig.Star(t, seed, 3, rig.Options{Shards: 2})
			h.Burst = seed%2 == 0
			for _, p := range h.phones {
				p.Wire.Delay = time.Duration(h.Sim.Rand.IntN(60)) * time.Millisecond
			}
			var payments []paid
			for range 600 {
				payments = append(payments, h.randomMove()...)
				h.Advance(time.Duration(h.Sim.Rand.IntN(120)) * time.Millisecond)
			}
			h.comeToRest()
			h.civil()
			for _, p := range h.phones {
				p.Agree(0)
				h.audit(p, payments)
				h.audit(p.Far, payments)
			}
		})
	}
}

func (h *harbor) randomMove() []paid {
	r := h.Sim.Rand
	phone := h.phones[r.IntN(len(h.phones))]
	e := []*rig.End{phone, phone.Far}[r.IntN(2)]
	switch n := r.IntN(100); {
	case n < 45:
		amount := 1 + ln.Msat(r.Int64N([]int64{500_000, 50_000_000, 600_000_000}[r.IntN(3)]))
		return []paid{{e.Pay(e.Far, amount), e, amount}}
	case n < 53:
		mode := []op.SpliceMode{op.SpliceAuto, op.SpliceAuto, op.SpliceAuto, op.SpliceNow, op.SpliceJoin}[r.IntN(5)]
		e.Call(&op.RequestSplice{Key: h.Key(), Channel: e.Alias, Amount: ln.Sat(r.IntN(1_200_000) - 600_000), Mode: mode})
	case n < 56:
		e.Call(&op.CancelSplice{Channel: e.Alias})
	case n < 60:
		h.hub.Call(&op.Settle{Key: h.Key()})
	case n < 64:
		for _, s := range h.list().Settlements {
			h.hub.Call(&op.BumpSettlement{ID: s.ID, FeeRate: s.FeeRate + 300})
		}
	case n < 67:
		// Only for a request of its own, since otherwise the fee is in no request's record.
		for _, s := range rig.Ask[op.Splices](e.Node, &op.ListSplices{Channel: e.Alias}).Splices {
			if s.Status == op.SplicePending {
				e.Call(&op.BumpSplice{Channel: e.Alias, FeeRate: market + ln.FeeRate(r.IntN(5000))})
			}
		}
	case n < 73:
		if rivals := h.Chain.Spenders(e.View().Funding); len(rivals) > 0 {
			_ = h.Chain.Force(rivals[r.IntN(len(rivals))].Tx) // it may be mined or dead already
		}
		h.Chain.Mine(h.Now())
	case n < 74:
		h.Chain.SetFeeRate(ln.FeeRate(300 + r.IntN(2000)))
	case n < 76:
		e.Wire.Cut()
	case n < 78:
		h.AtTurn(r.IntN(20), func() { e.Failover(e.Groups[r.IntN(len(e.Groups))]) })
	case n < 80:
		e.Out.HoldAt(append(steps, lnwire.TypeRevokeAndAck, lnwire.TypeCommitmentSigned, lnwire.TypeSpliceLocked)[r.IntN(8)])
	case n < 82:
		e.Unsync()
	case n < 88:
		e.Safe()
	default:
		e.See()
		e.Out.Release()
		e.Wire.Connect()
	}
	return nil
}

func (h *harbor) comeToRest() {
	h.BeforeTurn = nil
	h.hub.See()
	h.Chain.SetFeeRate(ln.MinFeeRate)
	for range 5 {
		for _, p := range h.phones {
			p.See()
			p.Call(&op.CancelSplice{Channel: p.Alias})
			h.hub.Call(&op.CancelSplice{Channel: p.Far.Alias})
		}
		h.Heal()
		h.Advance(time.Minute)
		h.Mine(3)
	}
	h.Advance(time.Minute)
}

func (h *harbor) audit(e *rig.End, payments []paid) {
	h.T.Helper()
	want := half
	for _, p := range payments {
		if p.Failure() == nil && p.from == e {
			want -= p.amount
		} else if p.Failure() == nil && p.from == e.Far {
			want += p.amount
		}
	}
	for _, s := range rig.Ask[op.Splices](e.Node, &op.ListSplices{Channel: e.Alias}).Splices {
		h.Must(s.Status == op.SpliceLocked || s.Status == op.SpliceCancelled || s.Status == op.SpliceFailed && s.Reason != "", "every request has ended", s)
		if s.Status == op.SpliceLocked {
			if want += s.Amount.Msat(); s.Amount < 0 {
				want -= s.Fee.Msat()
			}
		}
	}
	e.Owns(want)
	coins := e.Wallet()
	h.Must(coins.Reserved == 0 && coins.Pending == 0, e.Name+"'s wallet is at rest", coins)
}
