package settlement_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestFromRequestToLock(t *testing.T) {
	h := queued(t, 2)
	p := h.phones[0]
	rig.Equal(h.World, "waiting", h.list().Waiting, 2)
	h.waiting(h.phones...)
	before := h.hub.Wallet().Spendable

	order := &op.Settle{Key: "once"}
	call := h.hub.Call(order)
	h.Advance(brief)
	p.Out.Said("splice_request roll_answer draft_ack attempt_quiet attempt_signed tx_signatures")
	p.Far.Out.Said("settlement_notice roll_call draft attempt_start attempt_signed ask_signatures candidate_sent")
	rig.Equal(h.World, "the mempool", h.Chain.Mempool(), h.released(2))
	rig.Equal(h.World, "a repeated order", rig.Ask[op.Settlements](h.hub, order).Settlements[0].ID, rig.Answer[op.Settlements](h.World, call).Settlements[0].ID)

	h.Mine(2)
	p.Agree(1)
	p.Owns(half)
	h.Must(p.View().Pending == in && p.Splice().Status == op.SplicePending, "the splice-in is pending", p.View())
	p.Pay(h.phones[1], half).Fails(op.InsufficientFunds)
	h.phones[1].Pay(p, half+out.Msat()).Fails(op.InsufficientFunds)
	h.Mine(1)
	h.locked(h.phones...)
	p.Pay(p.Far, half).Succeeds()

	s := h.last()
	rig.Equal(h.World, "status", s.Status, op.SettlementLocked)
	record, _ := h.Chain.Lookup(s.Confirmed)
	rig.Equal(h.World, "the hub's part of the fee", before-h.hub.Wallet().Spendable, record.Fee-p.Splice().Fee-h.phones[1].Splice().Fee)
}

func TestHazard01ThreeHundredMembersInOneTransaction(t *testing.T) {
	t.Parallel()
	h := newHarbor(t, 302, rig.Options{Shards: 4})
	h.Burst = true
	for _, p := range h.phones {
		p.Wire.Delay = 150 * time.Millisecond
	}
	h.request(h.phones...)
	h.settle(3 * time.Second)
	all := h.list().Settlements
	h.Must(len(all) == 2 && all[0].Released[0].Members == 300 && all[1].Released[0].Members == 2, "300 go in one, and the rest in another", len(all))
	record, _ := h.Chain.Lookup(all[0].Released[0].TxID)
	h.Must(len(record.Tx.TxIn) > 400 && record.Fee >= market.Fee(ln.Weight(3*record.Tx.SerializeSizeStripped()+record.Tx.SerializeSize())), "it pays the rate")
	h.Mine(3)
	h.Advance(brief)
	h.locked(h.phones...)

	// Hazard 3: a pause takes two messages each way, however many members there are.
	for _, pause := range rig.Events[op.Pause](h.hub) {
		h.Must(pause.End.Sub(pause.Start) <= 300*time.Millisecond, "a pause is one round trip", pause)
	}
	// Hazard 2: a coin that came from it can still fund a standard splice, without its witnesses.
	p := h.phones[0]
	p.Wire.Delay = 0
	p.Request(2*rig.Coin-2*in, op.SpliceNow)
	h.Advance(brief)
	p.Agree(1)
	longest := 0
	for _, m := range rig.Sent[*lnwire.TxAddInput](p.Out) {
		longest = max(longest, len(m.PrevTx))
	}
	h.Must(longest > 20_000, "the settlement was a parent", longest)
}

func TestHazard01AStandardPeerGetsATransactionOfItsOwn(t *testing.T) {
	h := queued(t, 2)
	// Each must see the other without the extension.
	h.hub.Features = rig.Standard()
	e := h.Open(h.hub, rig.Capacity, half, h.Node("standard", rig.Options{Features: rig.Standard()}))[0]
	e.Request(in, op.SpliceAuto)
	h.settle(brief)
	h.released(2)
	e.Agree(1)
	for _, p := range e.Wire.Sent {
		h.Must(p.Message.Type() < lnwire.TypeRedirect, "it hears only BOLT 2", p)
	}
}

func TestTheTimerSettlesOnTheHour(t *testing.T) {
	h := newHarbor(t, 2, rig.Options{SettleEvery: time.Hour})
	h.Advance(90 * time.Minute)
	rig.Equal(h.World, "settlements with nothing to settle", len(h.list().Settlements), 0)
	h.request(h.phones...)
	h.Advance(29 * time.Minute)
	h.waiting(h.phones...)
	h.Advance(time.Minute + brief)
	h.released(2)
}

func TestTheHubsOwnRequest(t *testing.T) {
	for _, c := range [][2]ln.Sat{{in, 0}, {out, 0}, {in, out}, {out, in}, {in, in}, {out, out}} {
		h := newHarbor(t, 1, rig.Options{})
		phone, hub := h.phones[0], h.phones[0].Far
		if hub.Request(c[0], op.SpliceAuto); c[1] != 0 {
			phone.Request(c[1], op.SpliceAuto)
		}
		h.settle(brief)
		h.Mine(3)
		phone.Agree(0)
		for i, e := range []*rig.End{hub, phone} {
			want := c[i]
			if want < 0 {
				want -= e.Splice().Fee
			}
			e.Owns(half + want.Msat())
			h.Must(want == 0 || e.Splice().Status == op.SpliceLocked, "the request is locked", c)
			rig.Equal(h.World, "reserved coins", e.Wallet().Reserved, 0)
		}
	}
}

func TestCancelUntilInputsAreSigned(t *testing.T) {
	atEachStep(t, func(t *testing.T, step lnwire.Type) {
		h := queued(t, 3)
		p := h.phones[0]
		p.Out.HoldAt(step)
		h.settle(brief)
		call := p.Call(&op.CancelSplice{Channel: p.Alias})
		h.Run()
		h.Heal()
		h.Advance(long)
		h.Mine(3)
		h.civil()
		if step == lnwire.TypeTxSignatures {
			rig.Equal(h.World, "code", rig.Answer[op.Error](h.World, call).Code, op.Conflict)
			h.locked(h.phones...)
			return
		}
		h.locked(h.phones[1:]...)
		p.Agree(0)
		h.Must(p.Splice().Status == op.SpliceCancelled && p.Wallet().Spendable == 2*rig.Coin && h.list().Waiting == 0, "it is as if never asked")
	})
}

func TestAFeeAboveTheLimitWaitsForACheaperSettlement(t *testing.T) {
	h := newHarbor(t, 2, rig.Options{})
	thrifty := h.phones[0]
	rig.Ask[op.Splice](thrifty.Node, &op.RequestSplice{Key: "k", Channel: thrifty.Alias, Amount: in, FeeLimit: 600})
	h.request(h.phones[1])
	h.settle(brief)
	h.released(1)
	h.waiting(thrifty)
	h.Must(strings.Contains(thrifty.Splice().Reason, "limit"), "it says why", thrifty.Splice())
	h.Mine(3)
	h.Chain.SetFeeRate(500)
	h.finish()
	h.Must(thrifty.Splice().Fee <= 600, "the limit holds")
}

func TestARequestThatCannotBeMet(t *testing.T) {
	h := newHarbor(t, 3, rig.Options{})
	poor, spender := h.phones[0], h.phones[1]
	poor.Request(3*rig.Coin, op.SpliceAuto)
	spender.Hold(spender.Far, half/2)
	h.Run()
	spender.Request(-900_000, op.SpliceAuto)
	h.request(h.phones[2])
	h.settle(brief)
	h.released(1)
	h.Must(poor.Splice().Status == op.SpliceFailed && poor.Splice().Reason != "", "it fails with a reason", poor.Splice())
	spender.Agree(0)
	h.Must(spender.Splice().Status == op.SpliceQueued && spender.Wallet().Reserved == 0, "it waits for its payment", spender.Splice())
}

func TestTheRollCallReservesTheBalance(t *testing.T) {
	h := queued(t, 2)
	leaving := h.phones[1]
	h.phones[0].Out.HoldAt(lnwire.TypeRollAnswer)
	h.settle(brief)
	leaving.Pay(leaving.Far, half+out.Msat()).Fails(op.InsufficientFunds)
	leaving.Pay(leaving.Far, leaving.View().Spendable).Succeeds()
	h.Heal()
	h.released(2)
}

func TestOnlyItsOwnAttemptPausesAChannel(t *testing.T) {
	h := queued(t, 3)
	slow, a, b := h.phones[0], h.phones[1], h.phones[2]
	slow.Out.HoldAt(lnwire.TypeAttemptSigned)
	slow.Far.Out.HoldAt(lnwire.TypeAttemptSigned)
	h.settle(brief)
	slow.Pay(a, some).Fails(op.Paused)
	refused := a.Pay(slow, some)
	refused.Fails(op.Paused)
	a.Pay(b, some).Succeeds()
	a.Agree(1)

	h.Heal()
	refused.Call = a.Call(refused.Request)
	refused.Succeeds()
	slow.Owns(half + some)
	h.released(3)
}

// Payments set out every 20 ms over links of 60 ms, so the pause begins with updates of all kinds in flight.
func TestABusyChannelDrains(t *testing.T) {
	t.Parallel()
	h := queued(t, 2)
	a, b := h.phones[0], h.phones[1]
	a.Wire.Delay, b.Wire.Delay = 30*time.Millisecond, 37*time.Millisecond
	h.settle(0)
	var payments []*rig.Payment
	for i := range 150 {
		if payments = append(payments, a.Pay(b, 1_000_000), b.Pay(a, 1_000_000)); i == 60 {
			h.bump(2*market, 0)
		}
		h.Advance(20 * time.Millisecond)
	}
	h.Advance(brief)
	h.released(2, 2)
	refused := 0
	for _, p := range payments {
		if err := p.Failure(); err != nil {
			rig.Equal(h.World, "a refusal's code", err.Code, op.Paused)
			refused++
		}
	}
	h.Must(refused > 0 && refused < len(payments)/2, "only those in a pause were refused", refused)
	rig.Equal(h.World, "aborts", len(rig.Sent[*lnwire.AttemptAbort](a.Out))+len(rig.Sent[*lnwire.AttemptAbort](a.Far.Out)), 0)
	a.Agree(2)
	h.civil()
}

func TestManySettlementsAtOnce(t *testing.T) {
	h := newHarbor(t, 8, rig.Options{Shards: 2, MaxMembers: 2})
	h.request(h.phones[:4]...)
	h.hub.Call(&op.Settle{Key: "rival"})
	h.settle(brief)
	h.request(h.phones[4:]...)
	h.settle(brief)
	rig.Equal(h.World, "transactions", len(h.Chain.Mempool()), 4)
	rig.Equal(h.World, "settlements", len(h.list().Settlements), 4)
	h.Mine(3)
	h.locked(h.phones...)
}

func TestASettlementWaitsForAHubCoin(t *testing.T) {
	h := newHarbor(t, 7, rig.Options{MaxMembers: 1})
	h.request(h.phones...)
	h.settle(long)
	h.Must(len(h.Chain.Mempool()) < 7 && strings.Contains(h.last().Reason, "coin"), "the last has no coin", h.last())
	for range 2 {
		h.Mine(3)
		h.Advance(brief)
	}
	h.locked(h.phones...)
}

func TestASettlementKeepsWaitingWhileOthersGetCoins(t *testing.T) {
	h := newHarbor(t, 24, rig.Options{MaxMembers: 1})
	h.request(h.phones...)
	h.settle(long)
	for range 8 {
		h.Mine(6)
		h.Advance(brief)
	}
	h.locked(h.phones...)
}

func TestSeveralChannelsOfOnePeer(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	phone := h.phones[0].Node
	ends := h.phones
	for _, e := range h.Open(h.hub, rig.Capacity, half, phone, phone) {
		ends = append(ends, e.Far)
	}
	ends = append(ends, h.Open(phone, rig.Capacity, half, h.hub)[0])
	had := phone.Wallet().Spendable
	h.request(ends...)
	h.settle(brief)
	h.bump(2*market, brief)
	h.released(4, 4)
	h.Mine(3)
	for _, e := range ends {
		e.Agree(0)
		had += rig.Capacity - e.View().Capacity - e.Splice().Fee
	}
	rig.Equal(h.World, "the phone's coins", phone.Wallet().Spendable, had)
}

func TestAClosingChannelSignsNoInput(t *testing.T) {
	for _, force := range []bool{false, true} {
		h := queued(t, 3)
		closing := h.phones[0]
		h.phones[1].Out.HoldAt(lnwire.TypeAttemptSigned)
		h.settle(brief)
		closing.Call(&op.Close{Channel: closing.Alias, Force: force})
		h.Run()
		h.Heal()
		h.Advance(long)
		rig.Equal(h.World, "its signatures", len(rig.Sent[*lnwire.TxSignatures](closing.Out)), 0)
		h.Mine(4)
		h.locked(h.phones[1:]...)
		h.Must(!h.Chain.Output(closing.View().Funding).Unspent, "the channel has closed")
	}
}

func TestTheHubsOwnRequestCostsTheMemberNothing(t *testing.T) {
	h := queued(t, 1)
	hub := h.phones[0].Far
	rig.Ask[op.Splice](h.hub, &op.RequestSplice{Key: "k", Channel: hub.Alias, Amount: in, FeeLimit: 300})
	h.settle(brief)
	h.Mine(3)
	h.locked(h.phones...)
	rig.Equal(h.World, "the hub's request", hub.Splice().Status, op.SpliceQueued)
}

func TestHazard01WhoDoesNotFitWaitsForTheNext(t *testing.T) {
	t.Parallel()
	h := newHarbor(t, 150, rig.Options{})
	h.Burst = true
	var nodes []*rig.Node
	for _, p := range h.phones {
		nodes = append(nodes, p.Node)
	}
	h.Fund(nodes, slices.Repeat([]ln.Sat{rig.Coin}, 6)...)
	for _, p := range h.phones {
		p.Request(7*rig.Coin+in, op.SpliceAuto)
	}
	h.settle(brief)
	tx := h.last().Released[0]
	h.Must(tx.Members > 100 && tx.Members < 150 && tx.Weight <= 400_000 && len(h.Chain.Mempool()) == 1, "it is full, and relays", tx)
	h.settle(brief)
	h.released(150 - tx.Members)
}
