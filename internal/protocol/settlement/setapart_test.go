package settlement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// withholdInTurn has one of the crowd withhold its input signatures from each transaction.
func withholdInTurn(crowd []*rig.End) {
	spoiled := map[chainhash.Hash]bool{}
	for _, p := range crowd {
		rig.Replace(p.Out, func(m *lnwire.TxSignatures) []lnwire.Message {
			if spoiled[m.TxID] {
				return []lnwire.Message{m}
			}
			spoiled[m.TxID] = true
			return nil
		})
	}
}

func TestACrowdThatWithholdsInTurnIsSetApart(t *testing.T) {
	t.Parallel()
	h := newHarbor(t, 64, rig.Options{Pool: 16})
	h.request(h.phones...)
	h.Fund([]*rig.Node{h.hub}, slices.Repeat([]ln.Sat{rig.Coin}, 12)...)
	honest, crowd := h.phones[:2], h.phones[2:]
	withholdInTurn(crowd)
	locked := func(p *rig.End) bool { return p.Splice().Status == op.SpliceLocked }
	for round := 0; !locked(honest[0]) || !locked(honest[1]); round++ {
		h.Must(round < 3, "the honest members get through")
		h.settle(brief)
		for range 60 {
			h.Advance(2 * time.Second)
			h.Must(h.hub.Wallet().FreeCoins >= 4, "the roll leaves the hub coins", h.hub.Wallet())
			h.Must(len(honest[0].View().Candidates) <= 10, "an honest member has room for more")
		}
		for range 12 {
			h.Mine(1)
			h.Advance(15 * time.Second)
		}
	}
}

func TestACrowdCannotPushTheOthersOutOfABroadcastSettlement(t *testing.T) {
	t.Parallel()
	h := queued(t, 17)
	h.settle(brief)
	sitsOut := h.phones[1]
	putAway(sitsOut) // and so has room when the others have none
	withholdInTurn(h.phones[3:])
	h.bump(2*market, 2*time.Minute)
	sitsOut.Wire.Connect()
	h.Run()
	h.bump(8*market, 2*time.Minute)
	h.Mine(3)
	h.locked(h.phones[0])
}

func TestACrowdThatSpoilsAReplacementLeavesRoomAndTheBumpIsMade(t *testing.T) {
	t.Parallel()
	h := queued(t, 17)
	h.settle(brief)
	withholdInTurn(h.phones[1:])
	for _, rate := range []ln.FeeRate{2 * market, 4 * market} {
		h.bump(rate, 2*time.Minute)
		rig.Equal(h.World, "the honest member's candidates", len(h.phones[0].View().Candidates), 1+12)
		rig.Equal(h.World, "the rate", h.last().FeeRate, rate)
	}
	h.Mine(3)
	h.locked(h.phones[0])
}

func TestAPeerThatSpoilsAReplacementSitsOutWithAllItsChannels(t *testing.T) {
	t.Parallel()
	h := queued(t, 2)
	honest, spoiler := h.phones[0], h.phones[1]
	h.Fund([]*rig.Node{h.hub}, rig.Coin)
	for _, e := range h.Open(h.hub, 200_000, 100_000_000, slices.Repeat([]*rig.Node{spoiler.Node}, 14)...) {
		e.Far.Request(-10_000, op.SpliceAuto)
	}
	h.Run()
	h.settle(brief)
	withholdInTurn([]*rig.End{spoiler})
	h.bump(2*market, 2*time.Minute)
	rig.Equal(h.World, "the honest member's candidates", len(honest.View().Candidates), 1+3+1)
	h.released(16, 1)
	h.Mine(3)
	h.locked(honest)
}
