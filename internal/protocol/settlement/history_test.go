package settlement_test

import (
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAQuoteIsWhatTheSpliceCosts(t *testing.T) {
	for _, mode := range []op.SpliceMode{op.SpliceAuto, op.SpliceNow} {
		for _, amount := range []ln.Sat{in, out, rig.Coin + 1} {
			h := newHarbor(t, 1, rig.Options{})
			p := h.phones[0]
			price := rig.Ask[op.PriceSplice](p.Node, &op.QuoteSplice{Request: op.RequestSplice{Channel: p.Alias, Amount: amount, Mode: mode}})
			quote := rig.Ask[op.SpliceQuote](p.Node, price)
			rig.Equal(h.World, "reserved by a quote", p.Wallet().Reserved, 0)
			p.Request(amount, mode)
			h.finish()
			want := op.SpliceQuote{InSettlement: mode == op.SpliceAuto, FeeRate: market, Fee: p.Splice().Fee, Delta: p.View().Capacity - rig.Capacity}
			rig.Equal(h.World, "the quote", *quote, want)
		}
	}
}

func TestAForwardLogsNoEvent(t *testing.T) {
	h := newHarbor(t, 2, rig.Options{Shards: 2})
	logged := func() (n uint64) {
		for _, g := range h.hub.Groups {
			n += g.Ask(&op.GetEventSpan{}).(*op.EventSpan).Next
		}
		return n
	}
	rig.Equal(h.World, "events of five deposits, and two channels that opened", logged(), 5+4)
	h.phones[0].Pay(h.phones[1], some).Succeeds()
	h.hub.Crash()
	h.Heal()
	rig.Equal(h.World, "events after a forward and a restart", logged(), 5+4)
}

func TestSettlementsPage(t *testing.T) {
	h := newHarbor(t, 3, rig.Options{MaxMembers: 1})
	h.request(h.phones...)
	h.settle(brief)
	first := rig.Ask[op.Settlements](h.hub, &op.ListSettlements{Limit: 2})
	rest := rig.Ask[op.Settlements](h.hub, &op.ListSettlements{After: 2, Limit: 2})
	h.Must(first.More && !rest.More, "only the first page has more", first, rest)
	rig.Equal(h.World, "the pages", append(first.Settlements, rest.Settlements...), h.list().Settlements)
	newest := rig.Ask[op.Settlements](h.hub, &op.ListSettlements{Newest: 2})
	rig.Equal(h.World, "the newest", newest.Settlements, h.list().Settlements[1:])
}

func TestARestoredHubGivesNoSettlementTheNumberOfALostOne(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	ids := func(r *op.ListSettlements) (all []uint64) {
		for _, s := range rig.Ask[op.Settlements](h.hub, r).Settlements {
			all = append(all, s.ID)
		}
		return all
	}
	settle := func(p *rig.End) uint64 {
		h.request(p)
		h.settle(long)
		h.Mine(4)
		return ids(&op.ListSettlements{Newest: 1})[0]
	}
	kept := settle(h.phones[0])
	old := h.hub.Backup()
	lost := settle(h.phones[0])
	for i, name := range []string{"second", "third"} { // the same backup twice
		h.hub.RollBack(old)
		h.hub.Recover()
		h.Heal()
		phone := h.Node(name, rig.Options{})
		h.Fund([]*rig.Node{phone}, rig.Coin, rig.Coin)
		// An opening like one of the lost state's would be refused as a retry.
		next := settle(h.Open(h.hub, rig.Capacity+ln.Sat(i), rig.Capacity.Msat()/2, phone)[0].Far)
		h.Must(next > lost, "the number is new", next, lost)
		rig.Equal(h.World, "the newest", ids(&op.ListSettlements{Newest: 2}), []uint64{kept, next})
		rig.Equal(h.World, "those after a lost one", ids(&op.ListSettlements{After: lost}), []uint64{next})
		for _, r := range []any{&op.ListSettlements{ID: lost}, &op.BumpSettlement{ID: lost}} {
			rig.Equal(h.World, "the answer about a lost one", rig.Ask[op.Error](h.hub, r).Code, op.OutcomeUnknown)
		}
		lost = next
	}
}

func TestANewHubThatStartsLateHasLostNoSettlement(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	h.hub = h.Node("new", rig.Options{Hub: true})
	first := &op.ListSettlements{ID: 1}
	h.hub.BeginLate(1)
	h.Run()
	rig.Equal(h.World, "a new hub's settlements", len(rig.Ask[op.Settlements](h.hub, first).Settlements), 0)
	h.hub.RestoreSeed(1)
	h.Run()
	rig.Equal(h.World, "one from its seed", rig.Ask[op.Error](h.hub, first).Code, op.OutcomeUnknown)
}
