package commitments

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/risk"
)

// Two honest ends do anything in any order, lose connections, and restart on records of either format.
// Neither may ever refuse the other, the store must follow memory, and in the end each payment has one
// story that the balances match.
func TestTwoEndsAgreeWhateverTheOrder(t *testing.T) {
	seeds := uint64(60)
	if testing.Short() {
		seeds = 15
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			a, b := newPair(t)
			w := &walk{Rand: rand.New(rand.NewPCG(seed, 0)), amounts: map[ln.Hash]ln.Msat{}, spliced: map[*node]ln.Sat{}}
			for range 600 {
				w.step([]*node{a, b}[w.IntN(2)])
				requireTotals(t, &a.State)
				requireTotals(t, &b.State)
				if w.IntN(3) > 0 { // else several changes share a record
					a.save()
					b.save()
				}
			}
			w.finish(a, b)
		})
	}
}

// requireTotals counts afresh what a State keeps up as it goes.
func requireTotals(t *testing.T, s *State) {
	var outputs risk.Outputs
	for _, h := range s.HTLCs() {
		require.Equal(t, h.Outcome() != nil && h.Outcome().Preimage != nil, h.fulfilled)
		if s.terms.HasOutput(h.Amount) && h.Incoming {
			outputs.Theirs++
		} else if s.terms.HasOutput(h.Amount) {
			outputs.Ours++
		}
	}
	require.Equal(t, outputs, s.Outputs())
}

type walk struct {
	*rand.Rand
	amounts  map[ln.Hash]ln.Msat
	spliced  map[*node]ln.Sat
	fundings uint64
}

func (w *walk) step(n *node) {
	switch choice := w.IntN(100); {
	case choice < 12:
		// Dust for both, for one and for neither, and all that there is.
		r := n.Room(n.Rate())
		amount := []ln.Msat{1000, 400_000, some, some + w.amount(), r.Send}[w.IntN(5)]
		if amount > 0 && amount <= r.Send && r.PeerCanPay {
			w.amounts[n.offer(amount).Hash] = amount
		}
	case choice < 30:
		if list := n.HTLCs(); len(list) > 0 {
			if h := list[w.IntN(len(list))]; h.Incoming && n.State.Committed(h) {
				n.resolve(h, w.IntN(3) > 0)
			}
		}
	case choice < 35:
		n.LogRemovals(n.sendUpdate)
	case choice < 37:
		if rate := ln.MinFeeRate + ln.FeeRate(w.IntN(2500)); n.terms.Opener && len(n.fees) < 4 && n.Room(rate).Send >= 0 {
			n.SetRate(rate)
			n.sendRate(rate)
		}
	case choice < 55:
		n.signAll()
	case choice < 95:
		if len(n.out) > 0 {
			require.NoError(n.t, n.deliver())
		}
	case choice < 98:
		n.disconnect(outage(w.IntN(int(outages))))
		n.far.disconnect(outage(w.IntN(int(outages))))
		n.reestablish()
		n.far.reestablish()
	default:
		w.resize(n)
	}
}

func (w *walk) amount() ln.Msat { return ln.Msat(w.IntN(100_000_000)) }

// resize adds a candidate, or locks or drops one.
func (w *walk) resize(n *node) {
	n.settle()
	if len(n.open) == 1 || len(n.open) < 4 && w.IntN(2) == 0 {
		delta := ln.Sat(w.IntN(400_000) - 200_000)
		if n.CheckStake(n.Newest(), Stake{LocalDelta: delta, LocalReserve: 20_000}, Past{}, ln.MinFeeRate) == nil {
			w.fundings++
			n.splice(w.fundings, delta)
		}
		return
	}
	i, lock := 1+w.IntN(len(n.open)-1), w.IntN(2) == 0
	for _, e := range []*node{n, n.far} {
		if f := e.open[i]; lock {
			w.spliced[e] += f.Stake.LocalDelta
			e.Lock(f)
			e.open = []*Funding{f}
		} else {
			e.Drop(f)
			e.open = slices.Delete(e.open, i, i+1)
		}
	}
}

func (w *walk) finish(a, b *node) {
	t := a.t
	a.settle()
	for _, n := range []*node{a, b} {
		for _, h := range n.HTLCs() {
			if h.Incoming {
				n.resolve(h, false)
			}
		}
	}
	a.settle()
	want := map[*node]ln.Msat{a: (capacity/2 + w.spliced[a]).Msat(), b: (capacity/2 + w.spliced[b]).Msat()}
	for _, n := range []*node{a, b} {
		for hash := range n.preimages {
			story := fmt.Sprint(n.heard[hash], n.far.heard[hash])
			require.Contains(t, []string{"[withdrawn] []", "[failed] [committed failed]", "[paid] [committed paid]"}, story)
			if n.heard[hash][0] == "paid" {
				want[n] -= w.amounts[hash]
				want[n.far] += w.amounts[hash]
			}
		}
	}
	for _, n := range []*node{a, b} {
		n.save()
		require.True(t, n.Settled())
		require.Empty(t, n.load().HTLCs())
		require.Equal(t, View{Ours: want[n], Theirs: want[n.far], Rate: a.Rate()}, n.Newest())
		for _, f := range n.open {
			tx, _ := n.load().Signed(f)
			require.NotNil(t, tx, "a restart can close on every funding")
		}
		for number := range n.far.LocalNumber() {
			secret, _ := n.load().Revocations().Secret(number)
			require.Equal(t, n.far.Secret(number), secret, "a restart can punish every revoked commitment")
		}
	}
}
