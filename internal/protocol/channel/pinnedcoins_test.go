package channel_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// smallPayment is the most for which a hub does not close early, so that its closes have only 18 blocks.
const smallPayment ln.Sat = 100_000

// smallReserve is a hub whose reserve would pay for every close and claim, in eight coins that are too small to be split.
type smallReserve struct {
	*rig.World
	hub    *rig.Node
	payers []*rig.End
}

// newSmallReserve has the hub admit every payment, where it would refuse most.
func newSmallReserve(t *testing.T, payers int) smallReserve {
	return newSmallReserveWith(t, payers, true, risk.Strangers{NoNamedFees: true})
}

func newSmallReserveFor(t *testing.T, payers int, trusted bool) smallReserve {
	return newSmallReserveWith(t, payers, trusted, risk.Strangers{})
}

func newSmallReserveWith(t *testing.T, payers int, trusted bool, limits risk.Strangers) smallReserve {
	w, peers := rig.New(t, 1), named.Peers{}
	var nodes []*rig.Node
	for i := range payers {
		n := w.Node(fmt.Sprint("payer", i), rig.Options{Features: rig.Standard(), AnchorReserve: 100_000})
		if nodes = append(nodes, n); trusted {
			peers[n.ID] = named.Peer{}
		}
	}
	s := smallReserve{World: w, hub: w.Node("hub", rig.Options{Hub: true, AnchorReserve: 100_000, Named: peers, Strangers: limits})}
	w.Chain.SetFeeRate(ln.SatPerVByte(2))
	w.Fund([]*rig.Node{s.hub}, slices.Repeat([]ln.Sat{12_500}, 8)...)
	for _, n := range nodes {
		w.Fund([]*rig.Node{n}, rig.Coin)
		s.payers = append(s.payers, w.Open(n, 1_000_000, 0, s.hub)[0])
	}
	return s
}

// payAndVanish leaves the hub with a payment to claim on each channel.
func (s smallReserve) payAndVanish(payers []*rig.End, pinned bool) {
	for _, e := range payers {
		if pinned {
			s.Chain.Hold(e.View().Funding)
		}
		p := holdMany(s.World, e, 1, smallPayment)[0]
		vanish(e)
		settling(s.World, e.Far, p)
	}
}

func (s smallReserve) claimed(e *rig.End) bool {
	closing, _ := s.Chain.Lookup(e.Far.View().ClosingTx)
	if closing.Height == 0 {
		return false
	}
	index := slices.IndexFunc(closing.Tx.TxOut, func(out *wire.TxOut) bool { return ln.Sat(out.Value) == smallPayment })
	return minedWitness(s.World, wire.OutPoint{Hash: closing.ID, Index: uint32(index)}) != nil
}

func TestPinnedClosesGiveUpTheirCoinsToOneThatCanBeMined(t *testing.T) {
	t.Parallel()
	for _, pinned := range []int{8, 14} {
		for _, later := range []uint32{1, 10, 25} {
			t.Run(fmt.Sprint(pinned, " pinned, ", later, " blocks earlier"), func(t *testing.T) {
				t.Parallel()
				s := newSmallReserve(t, pinned+1)
				s.payAndVanish(s.payers[:pinned], true)
				pass(s.World, later)
				s.payAndVanish(s.payers[pinned:], false)
				s.Chain.SetFeeRate(ln.SatPerVByte(5))
				pass(s.World, blocksLeft(s.World, s.payers[pinned]))
				s.Must(s.claimed(s.payers[pinned]), "a payment is claimed while other closes are pinned")
			})
		}
	}
}

func TestACloseWhoseCoinWasRecalledGetsAnotherWhenItsPinEnds(t *testing.T) {
	t.Parallel()
	s := newSmallReserve(t, 9)
	s.payAndVanish(s.payers[:8], true)
	pass(s.World, 2)
	s.payAndVanish(s.payers[8:], false)
	s.Chain.SetFeeRate(ln.SatPerVByte(5))
	pass(s.World, blocksLeft(s.World, s.payers[0])-12)
	for _, e := range s.payers {
		s.Chain.Release(e.Far.View().Funding)
	}
	pass(s.World, 12)
	for i, e := range s.payers {
		s.Must(s.claimed(e), "each payment is claimed", i)
	}
}

func TestARecallOutlastsACrashInEveryBlock(t *testing.T) {
	t.Parallel()
	s := newSmallReserve(t, 9)
	s.payAndVanish(s.payers[:8], true)
	pass(s.World, 10)
	s.payAndVanish(s.payers[8:], false)
	s.Chain.SetFeeRate(ln.SatPerVByte(5))
	pass(s.World, blocksLeft(s.World, s.payers[8])-18)
	for range 18 {
		s.hub.Crash()
		pass(s.World, 1)
	}
	s.Must(s.claimed(s.payers[8]), "the payment is claimed")
}

// A child that bid its whole coin to follow the market would leave nothing with which to replace it.
func TestASpikeDuringAPinLeavesEnoughOfASmallReserve(t *testing.T) {
	t.Parallel()
	for _, spike := range []float64{12, 16, 20, 24, 30, 60} {
		t.Run(fmt.Sprint(spike, " sat per vB"), func(t *testing.T) {
			t.Parallel()
			s := newSmallReserve(t, 9)
			s.payAndVanish(s.payers[:8], true)
			pass(s.World, 25)
			s.payAndVanish(s.payers[8:], false)
			s.Chain.SetFeeRate(ln.SatPerVByte(5))
			pass(s.World, blocksLeft(s.World, s.payers[0]))
			s.Chain.SetFeeRate(ln.SatPerVByte(spike))
			pass(s.World, 2)
			s.Chain.SetFeeRate(ln.SatPerVByte(5))
			pass(s.World, blocksLeft(s.World, s.payers[8]))
			s.Must(s.claimed(s.payers[8]), "a payment is claimed after the spike")
		})
	}
}

// claimsAfterPinsInASpike has eight pinned closes begin while fees are high, and a ninth after they have fallen.
func claimsAfterPinsInASpike(t *testing.T, spike float64) bool {
	s := newSmallReserve(t, 9)
	s.payAndVanish(s.payers[:8], true)
	pass(s.World, 25)
	s.payAndVanish(s.payers[8:], false)
	s.Chain.SetFeeRate(ln.SatPerVByte(spike))
	pass(s.World, blocksLeft(s.World, s.payers[0]))
	s.Chain.SetFeeRate(ln.SatPerVByte(5))
	pass(s.World, blocksLeft(s.World, s.payers[8]))
	return s.claimed(s.payers[8])
}

func TestClosesThatArePinnedFromTheStartOfASpikeLeaveEnoughOfASmallReserve(t *testing.T) {
	t.Parallel()
	require.True(t, claimsAfterPinsInASpike(t, 20))
}

// At this rate a coin pays for one close, and leaves next to nothing for its claim.
func TestASmallReserveIsNotSpentOnClosesWhoseClaimsItCannotPayFor(t *testing.T) {
	t.Parallel()
	s := newSmallReserve(t, 8)
	s.payAndVanish(s.payers, false)
	s.Chain.SetFeeRate(ln.SatPerVByte(24))
	pass(s.World, blocksLeft(s.World, s.payers[0]))
	unclaimed := slices.DeleteFunc(slices.Clone(s.payers), s.claimed)
	s.Must(len(unclaimed) <= 4, "half of the payments are claimed", len(unclaimed))
}

// The hub starts with money to spare, and its operator withdraws all that it can while the payments are in flight.
func TestAWithdrawalLeavesWhatTheBusyChannelsNeedToClose(t *testing.T) {
	t.Parallel()
	s := newSmallReserve(t, 8)
	s.Fund([]*rig.Node{s.hub}, 5_000_000)
	s.payAndVanish(s.payers, false)
	pass(s.World, 1)
	withdrawAll := func() {
		rig.Ask[op.Withdrawn](s.hub, &op.Withdraw{Key: s.Key(), Script: chaintest.Anyone, All: true})
	}
	withdrawAll()
	pass(s.World, 3)
	s.Chain.SetFeeRate(ln.SatPerVByte(24))
	pass(s.World, blocksLeft(s.World, s.payers[0]))
	for i, e := range s.payers {
		s.Must(s.claimed(e), "each payment is claimed", i)
	}

	s.Chain.SetFeeRate(ln.SatPerVByte(2))
	s.Mine(2 * wallet.CloseCostLasts)
	withdrawAll()
	s.Mine(3)
	v := s.hub.Wallet()
	rig.Equal(s.World, "what is kept once the channels are quiet", v.Spendable+v.AnchorReserve, 100_000)
}

func TestClaimsAreMadeWhileTheControlGroupHasNoLeader(t *testing.T) {
	t.Parallel()
	for _, payers := range []int{1, 4} {
		s := newSmallReserve(t, payers)
		s.payAndVanish(s.payers, false)
		left := blocksLeft(s.World, s.payers[0])
		s.hub.Crash()
		s.hub.Control().Stop()
		s.Chain.SetFeeRate(ln.SatPerVByte(10))
		pass(s.World, left)
		for i, e := range s.payers {
			s.Must(s.claimed(e), "each payment is claimed", i)
		}
		s.hub.Control().Restart()
		pass(s.World, 10)
		v := s.hub.Wallet()
		s.Must(v.Reserved+v.Pending == 0 && len(s.Chain.Mempool()) == 0, "the wallet has all its coins back", v)
		s.Must(!s.hub.Control().Ask(&op.GetRecovery{}).(*op.Recovery).Halted, "it takes those spends for no lost state's")
	}
}

func TestAControlGroupThatReturnsInAnyBlockSpoilsNoClaim(t *testing.T) {
	t.Parallel()
	for early := uint32(10); early < 18; early++ {
		s := newSmallReserve(t, 4)
		s.payAndVanish(s.payers, false)
		left := blocksLeft(s.World, s.payers[0])
		s.hub.Control().Stop()
		s.Chain.SetFeeRate(ln.SatPerVByte(10))
		pass(s.World, left-early)
		s.hub.Control().Restart()
		pass(s.World, early)
		for i, e := range s.payers {
			s.Must(s.claimed(e), "each payment is claimed", early, i)
		}
	}
}
