package settlement_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

const (
	half            = ln.Msat(rig.Half * 1000)
	some    ln.Msat = 10_000_000
	market          = ln.FeeRate(1250)
	in, out ln.Sat  = 300_000, -200_000
	// brief is enough for a round that nothing holds up, and long for any number that lose members.
	brief, long = time.Second, 25 * time.Second
)

// harbor is a hub with a channel to each phone.
type harbor struct {
	*rig.World
	hub    *rig.Node
	phones []*rig.End
	// pushed counts the hub's events that push has read.
	pushed int
	// due is when each phone that has been woken comes back.
	due map[ln.NodeID]time.Time
}

func newHarbor(t *testing.T, phones int, o rig.Options) *harbor {
	t.Helper()
	h := &harbor{due: map[ln.NodeID]time.Time{}}
	h.World, h.hub, h.phones = rig.Star(t, 1, phones, o)
	// A shard that has only just started takes every absence for its own failover.
	h.Advance(time.Hour)
	return h
}

// queued is a harbor of two shards in which even phones wait to splice in, and odd ones out.
func queued(t *testing.T, phones int) *harbor {
	t.Helper()
	h := newHarbor(t, phones, rig.Options{Shards: 2})
	h.request(h.phones...)
	return h
}

func (h *harbor) request(phones ...*rig.End) {
	for i, p := range phones {
		p.Request([]ln.Sat{in, out}[i%2], op.SpliceAuto)
	}
	h.Run()
}

// settle orders a settlement, and lets some time pass.
func (h *harbor) settle(d time.Duration) {
	h.hub.Call(&op.Settle{Key: h.Key()})
	h.Advance(d)
}

func (h *harbor) bump(rate ln.FeeRate, d time.Duration) {
	h.T.Helper()
	rig.Ask[op.Settlement](h.hub, &op.BumpSettlement{ID: h.last().ID, FeeRate: rate})
	h.Advance(d)
}

func (h *harbor) list() *op.Settlements { return rig.Ask[op.Settlements](h.hub, &op.ListSettlements{}) }

func (h *harbor) last() op.Settlement {
	h.T.Helper()
	all := h.list().Settlements
	h.Must(len(all) > 0, "a settlement has begun")
	return all[len(all)-1]
}

// released checks how many members each of the last settlement's transactions has, and returns their ids.
func (h *harbor) released(members ...int) (ids []chainhash.Hash) {
	h.T.Helper()
	s := h.last()
	var got []int
	for _, tx := range s.Released {
		got, ids = append(got, tx.Members), append(ids, tx.TxID)
	}
	if len(got) != len(members) {
		h.T.Logf("%+v", s)
	}
	rig.Equal(h.World, "members of the released transactions", got, members)
	return ids
}

// force puts a transaction that was once broadcast in the next block.
func (h *harbor) force(id chainhash.Hash) {
	h.T.Helper()
	record, ok := h.Chain.Lookup(id)
	h.Must(ok && h.Chain.Force(record.Tx) == nil, "the transaction can be mined", id)
}

// locked checks that each phone's request was carried out exactly once.
func (h *harbor) locked(phones ...*rig.End) {
	h.T.Helper()
	for _, p := range phones {
		s := p.Splice()
		h.Must(s.Status == op.SpliceLocked, p.Name+"'s request is locked", s)
		p.Agree(0)
		want := rig.Capacity + s.Amount
		if s.Amount < 0 {
			want -= s.Fee
		}
		v := p.View()
		h.Must(v.Capacity == want && v.Funding.Hash == s.TxID && h.Chain.Output(v.Funding).Amount == want, "the chain has its new funding", v, s)
		rig.Equal(h.World, p.Name+"'s coins", p.Wallet().Spendable, 2*rig.Coin+rig.Capacity-want-s.Fee)
	}
}

// waiting checks that each phone's request is queued again, and holds nothing but a splice-out's own money.
func (h *harbor) waiting(phones ...*rig.End) {
	h.T.Helper()
	for _, p := range phones {
		p.Agree(0)
		s := p.Splice()
		h.Must(s.Status == op.SpliceQueued && p.View().Capacity == rig.Capacity, p.Name+"'s request is queued", s)
		kept := ln.Sat(0)
		if s.Amount < 0 {
			kept = -s.Amount + 4*market.Fee(splice.ChannelWeight+bolt3.OutputWeight(bolt3.KeyOutput(curve.Point{})))
		}
		h.Must(p.Wallet().Reserved == 0 && p.View().Spendable > p.View().Local-kept.Msat()-21_000_000, p.Name+" has reserved nothing", p.View(), p.Wallet())
	}
}

// finish settles and mines until every phone's request is locked, and the hub holds no coin back.
func (h *harbor) finish() {
	h.T.Helper()
	h.BeforeMessage, h.BeforeTurn = nil, nil
	h.Heal()
	for range 3 {
		h.settle(long)
		h.Mine(4)
	}
	h.locked(h.phones...)
	h.Must(h.hub.Wallet().Reserved == 0 && h.list().Waiting == 0, "the hub has nothing left to do", h.hub.Wallet(), h.list())
}

func (h *harbor) civil() {
	h.T.Helper()
	for _, p := range h.phones {
		p.Wire.Civil()
	}
}

// doubleSpend has the next block spend the coin that a phone has offered.
func (h *harbor) doubleSpend(p *rig.End) {
	h.T.Helper()
	offered := rig.Last[*lnwire.RollAnswer](p.Out).Inputs[0]
	h.spendElsewhere(p, wallet.Coin{OutPoint: offered.OutPoint, Amount: offered.Amount, Key: offered.Key})
}

func (h *harbor) spendElsewhere(p *rig.End, coin wallet.Coin) {
	h.T.Helper()
	for curve.Public(p.Ring.Wallet(false, coin.Path.Index)) != coin.Key {
		coin.Path.Index++
	}
	tx := chaintest.Spend([]wire.OutPoint{coin.OutPoint}, int64(coin.Amount-1000))
	tx.TxIn[0].Witness = wallet.Sign(curve.NewBatch(), p.Ring, bolt3.NewHasher(tx), 0, coin)
	h.Must(h.Chain.Force(tx) == nil, "the double spend is valid")
}

// steps are the messages with which a member takes each step, in order.
var steps = []lnwire.Type{lnwire.TypeRollAnswer, lnwire.TypeDraftAck, lnwire.TypeAttemptQuiet, lnwire.TypeAttemptSigned, lnwire.TypeTxSignatures}

func atEachStep(t *testing.T, test func(t *testing.T, step lnwire.Type)) {
	t.Helper()
	for _, step := range steps {
		t.Run(step.String(), func(t *testing.T) {
			t.Parallel()
			test(t, step)
		})
	}
}
