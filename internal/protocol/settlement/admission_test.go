package settlement_test

import (
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

func inEachMode(t *testing.T, test func(t *testing.T, mode op.SpliceMode)) {
	t.Helper()
	for name, mode := range map[string]op.SpliceMode{"settlement": op.SpliceAuto, "standard": op.SpliceNow} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, mode)
		})
	}
}

// admission returns why a node would refuse the request, or nil.
func (h *harbor) admission(p *rig.End, r op.RequestSplice) *op.Error {
	r.Channel = p.Alias
	var request any = &op.QuoteSplice{Request: r, Admit: true}
	for range 2 {
		call := p.Call(request)
		h.Sim.Run()
		if err, refused := call.Answer.(*op.Error); refused {
			return err
		}
		request = call.Answer
	}
	return nil
}

// carryOut settles, mines, and checks that the end's request has locked.
func (h *harbor) carryOut(p *rig.End) {
	h.T.Helper()
	h.settle(2 * brief)
	h.Mine(3)
	h.Must(p.Splice().Status == op.SpliceLocked, "the request is locked", p.Splice())
}

func (h *harbor) deposit(p *rig.End, amount ln.Sat) {
	_, err := h.Chain.Fund(wire.NewTxOut(int64(amount), rig.Ask[op.Address](p.Node, &op.NewAddress{}).Script))
	h.Must(err == nil, "the deposit is made", err)
	h.Mine(1)
}

func TestTheLargestSpliceThatIsAcceptedIsCarriedOut(t *testing.T) {
	inEachMode(t, func(t *testing.T, mode op.SpliceMode) {
		for _, c := range []struct {
			hub  bool
			sign ln.Sat
		}{{false, -1}, {true, -1}, {false, 1}} {
			h := newHarbor(t, 1, rig.Options{})
			p := h.phones[0]
			if c.hub {
				p = p.Far
			} else {
				all := &op.RequestSplice{Key: "all", Channel: p.Alias, Amount: -p.View().Spendable.Sat(), Mode: mode}
				rig.Equal(h.World, "all that is spendable, and a fee", rig.Ask[op.Error](p.Node, all).Code, op.InsufficientFunds)
			}
			low, high := ln.Sat(100_000), 3*rig.Coin
			for low+1 < high {
				if mid := (low + high) / 2; h.admission(p, op.RequestSplice{Amount: c.sign * mid, Mode: mode}) == nil {
					low = mid
				} else {
					high = mid
				}
			}
			h.Must(low > rig.Half-25_000, "no more is refused than must be", low)
			p.Request(c.sign*low, mode)
			h.carryOut(p)
		}
	})
}

func TestAQueuedSpliceOutKeepsItsMoney(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	before := p.View().Spendable
	p.Request(-900_000, op.SpliceAuto)
	p.Crash()
	h.Heal()
	v := p.View()
	h.Must(v.Queued == -900_000 && v.Pending == 0 && v.Spendable < before-900_000_000, "it shows in the balance", v)
	p.Pay(p.Far, v.Spendable+1).Fails(op.InsufficientFunds)
	p.Pay(p.Far, v.Spendable).Succeeds()
	h.Chain.SetFeeRate(3 * market)
	h.carryOut(p)
	rig.Equal(h.World, "queued", p.View().Queued, 0)
}

func TestAQueuedSpliceInKeepsItsMoney(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	second := h.Open(h.hub, rig.Capacity, 0, p.Node)[0].Far
	withdraw := func(amount ln.Sat) *op.Withdraw {
		return &op.Withdraw{Key: h.Key(), Amount: amount, Script: chaintest.Anyone}
	}
	p.Request(rig.Coin+in, op.SpliceAuto)
	p.Crash()
	h.Heal()
	rig.Equal(h.World, "queued", p.View().Queued, rig.Coin+in)
	refusal := rig.Ask[op.Error](p.Node, withdraw(rig.Coin-100_000))
	h.Must(refusal.Code == op.InsufficientFunds && strings.Contains(refusal.Message, "queued"), "a withdrawal cannot take it", refusal)
	h.Must(h.admission(second, op.RequestSplice{Amount: rig.Coin - 100_000}) != nil, "nor can another splice")

	// The rest is free, though the splice must then wait for the change.
	rig.Ask[op.Withdrawn](p.Node, withdraw(rig.Coin/2))
	h.settle(brief)
	rig.Equal(h.World, "status", p.Splice().Status, op.SpliceQueued)
	h.Mine(3)
	h.carryOut(p)
	rig.Ask[op.Withdrawn](p.Node, withdraw(p.Wallet().Spendable-2000))
}

func TestACancelledSpliceFreesItsMoney(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	before := p.View().Spendable
	for _, amount := range []ln.Sat{-900_000, 2*rig.Coin - 100_000} {
		p.Request(amount, op.SpliceAuto)
		rig.Ask[op.Splice](p.Node, &op.CancelSplice{Channel: p.Alias})
	}
	rig.Equal(h.World, "spendable", p.View().Spendable, before)
	rig.Ask[op.Withdrawn](p.Node, &op.Withdraw{Key: "k", Amount: 2*rig.Coin - 10_000, Script: chaintest.Anyone})
}

func TestASpliceInWaitsForAShallowCoin(t *testing.T) {
	inEachMode(t, func(t *testing.T, mode op.SpliceMode) {
		h := newHarbor(t, 1, rig.Options{})
		p := h.phones[0]
		h.deposit(p, rig.Coin)
		h.Must(h.admission(p, op.RequestSplice{Amount: 2*rig.Coin + in, Mode: mode}) == nil, "the coin counts")
		p.Request(2*rig.Coin+in, mode)
		h.settle(time.Minute)
		s := p.Splice()
		h.Must(s.Status == op.SpliceQueued && strings.Contains(s.Reason, "deep"), "it waits, and says why", s)
		h.Mine(2)
		h.carryOut(p)
	})
}

func TestASpliceOutWaitsForPaymentsInFlight(t *testing.T) {
	inEachMode(t, func(t *testing.T, mode op.SpliceMode) {
		for _, paid := range []bool{false, true} {
			h := newHarbor(t, 1, rig.Options{})
			p := h.phones[0]
			held := p.Hold(p.Far, half/2)
			h.Run()
			p.Request(-900_000, mode)
			h.settle(brief)
			s := p.Splice()
			h.Must(s.Status == op.SpliceQueued && s.Reason != "", "it waits, and says why", s)
			if !paid {
				held.Cancel()
				h.Run()
				h.carryOut(p)
				continue
			}
			held.Settle()
			h.Advance(brief)
			s = p.Splice()
			h.Must(s.Status == op.SpliceFailed && strings.Contains(s.Reason, "reserve"), "it fails as soon as the money is gone", s)
			rig.Equal(h.World, "waiting", h.list().Waiting, 0)
		}
	})
}

func TestARequestThatIsHinderedForADayFails(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	rig.Ask[op.Splice](p.Node, &op.RequestSplice{Key: "k", Channel: p.Alias, Amount: out, FeeLimit: 600})
	for _, blocks := range []int{143, 1} {
		h.settle(brief)
		rig.Equal(h.World, "status", p.Splice().Status, op.SpliceQueued)
		h.Mine(blocks)
	}
	h.settle(brief)
	s := p.Splice()
	h.Must(s.Status == op.SpliceFailed && strings.Contains(s.Reason, "above the limit"), "it fails with the reason", s)
}

func TestARequestThatTheHubWouldNeverTakeFailsAtOnce(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{Accept: channel.Acceptance{MaxCapacity: rig.Capacity}})
	h.request(h.phones...)
	s := h.phones[0].Splice()
	h.Must(s.Status == op.SpliceFailed && strings.Contains(s.Reason, "above 2000000 sat"), "it fails with the hub's reason", s)
	rig.Equal(h.World, "waiting", h.list().Waiting, 0)
}

func TestTheDefaultFeeLimitFollowsTheAmount(t *testing.T) {
	inEachMode(t, func(t *testing.T, mode op.SpliceMode) {
		h := newHarbor(t, 1, rig.Options{})
		p := h.phones[0]
		h.Chain.SetFeeRate(ln.SatPerVByte(100))
		h.Mine(1)
		for _, amount := range []ln.Sat{2000, -2000, 100_000, -100_000} {
			small := op.RequestSplice{Amount: amount, Mode: mode}
			refusal := h.admission(p, small)
			h.Must(refusal != nil && refusal.Field == "fee_limit_sat", "the fee is too much for the amount", amount, refusal)
			small.FeeLimit = 1
			h.Must(h.admission(p, small) != nil, "a limit that no rate meets is refused")
			small.FeeLimit = 30_000
			h.Must(h.admission(p, small) == nil, "a caller may name a higher limit")
		}
		rig.Equal(h.World, "the limit", p.Request(3_000_000, mode).FeeLimit, 40_000)
		h.carryOut(p)
	})
}

func TestAFeeSpikeCannotTakeMoreThanTheDefault(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	p.Request(-2000, op.SpliceAuto)
	h.Chain.SetFeeRate(ln.SatPerVByte(100))
	h.settle(brief)
	h.released()
	h.Chain.SetFeeRate(market)
	h.carryOut(p)
	h.Must(p.Splice().Fee <= 1000, "it pays at most half the amount", p.Splice())
}

func TestABumpCanRaiseTheFeeLimit(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	p.Request(-10_000, op.SpliceNow)
	h.Advance(brief)
	refused := p.Call(&op.BumpSplice{Channel: p.Alias, FeeRate: 10 * market})
	h.Advance(brief)
	h.Must(strings.Contains(rig.Answer[op.Error](h.World, refused).Message, "above the limit"), "the default holds")
	p.Call(&op.BumpSplice{Channel: p.Alias, FeeRate: 10 * market, FeeLimit: 20_000})
	h.Advance(brief)
	p.Agree(2)
}

func TestAHubAdmitsNoSpliceInThatLeavesItsSettlementNoChange(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	end := h.phones[0].Far
	h.hub.Call(&op.Withdraw{Key: h.Key(), Script: chaintest.AnyAddress(0), All: true})
	h.Mine(3)
	h.Fund([]*rig.Node{h.hub}, 1_000_000)
	h.Must(h.admission(end, op.RequestSplice{Amount: 992_000}) != nil, "it is refused")
	h.Must(h.admission(end, op.RequestSplice{Amount: 980_000}) == nil, "a smaller one is not")
	end.Request(980_000, op.SpliceAuto)
	h.carryOut(end)
}

func TestAHubsSpliceInKeepsItsMoneyWhenAReplacementLeavesItOut(t *testing.T) {
	h := newHarbor(t, 2, rig.Options{})
	h.phones[0].Far.Request(in, op.SpliceAuto)
	h.phones[1].Request(out, op.SpliceAuto)
	h.Run()
	h.settle(brief)
	h.phones[0].Wire.Cut()
	h.bump(2*market, long)
	h.released(2, 1)
	h.Mine(3)
	all := h.hub.Call(&op.Withdraw{Key: h.Key(), Script: chaintest.AnyAddress(0), All: true})
	h.Run()
	rig.Equal(h.World, "a withdrawal of all", rig.Answer[op.Error](h.World, all).Code, op.InsufficientFunds)
}
