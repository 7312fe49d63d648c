package onchain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// phoneWithACoin makes Bob a phone that is owed a windowed payment.
func phoneWithACoin(t *testing.T, coin ln.Sat) (*world, *node) {
	w := newWorld(t)
	w.bob.free, w.bob.maySleep, w.windowed = nil, true, true
	w.bob.receive(coin)
	w.mine(1)
	w.alice.offer(2_000_000, 18).reveal()
	return w, w.bob
}

func (n *node) sentAChild() bool { return slices.ContainsFunc(n.sent, n.isAnchorSpend) }

func TestAChildThatMustWaitPaysNothingForAnUnminedSplice(t *testing.T) {
	for name, coin := range map[string]ln.Sat{"too little": 52_000, "enough": 300_000} {
		t.Run(name, func(t *testing.T) {
			w, phone := phoneWithACoin(t, coin)
			w.chain.SetFeeRate(ln.SatPerVByte(100))
			w.splice(2_000_000, 0, 1000, 0)
			require.NoError(t, w.chain.Submit(w.fundings[1].tx))
			phone.close()
			require.Equal(t, name == "enough", phone.sentAChild())
		})
	}
}

func TestAChildWaitsUntilEveryServerHasBeenHeard(t *testing.T) {
	for name, caveats := range map[string]chain.Caveats{"for its estimate": {Unquoted: true}, "for its search": {Unsearched: true}} {
		t.Run(name, func(t *testing.T) {
			w, phone := phoneWithACoin(t, 52_000)
			dear := ln.SatPerVByte(40)
			w.chain.SetFeeRate(dear)
			phone.caveats = caveats
			phone.close()
			require.False(t, phone.sentAChild())
			require.True(t, phone.closer.AwaitsServer())
			phone.caveats = chain.Caveats{}
			phone.hear(dear, dear)
			require.True(t, phone.sentAChild())
			require.False(t, phone.closer.AwaitsServer())
		})
	}
}

// besideAClaim gives the phone another close, whose claim of 2,000,000 sat has no coin in a market of 100 sat/vB.
func (n *node) besideAClaim(t *testing.T) {
	w := anotherWorld(t)
	w.bob.free, w.bob.maySleep, w.windowed = nil, true, true
	w.alice.offer(2_000_000, 18).reveal()
	w.bob.close()
	w.force(w.bob.sent[0])
	w.chain.SetFeeRate(ln.SatPerVByte(100))
	w.mine(1)
	n.rival, n.sharers = w.bob, Sharers{Weight: ClaimsWeight(1)}
}

func TestTheChildForAPaymentOfOursLeavesTheCoinThatAnotherChannelNeeds(t *testing.T) {
	for name, alone := range map[string]bool{"alone": true, "beside a claim": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			phone := w.alice
			phone.free, phone.maySleep = nil, true
			if !alone {
				phone.besideAClaim(t)
			}
			phone.receive(52_000)
			w.mine(1)
			phone.offer(2_000_000, 1)
			s := phone.latest()
			s.HTLCs[0].Own = true
			w.chain.SetFeeRate(ln.SatPerVByte(100))
			phone.start(s)
			phone.act()
			require.Equal(t, alone, phone.sentAChild())
		})
	}
}

func TestASmallClaimThatIsPassedOverGivesItsCoinToALargerOne(t *testing.T) {
	w := newWorld(t)
	phone, dear := w.bob, ln.SatPerVByte(100)
	phone.free, phone.maySleep, w.windowed = phone.free[:1], true, true
	w.alice.offer(40_000, 18).reveal()
	phone.close()
	w.force(phone.sent[0])
	w.chain.SetFeeRate(dear)
	phone.weigh(dear, 0)
	w.mine(1)
	require.NotEmpty(t, phone.lent)
	phone.besideAClaim(t)
	w.mine(10)
	require.Empty(t, phone.lent)
}

func TestAChildThatAServerHoldsUpYieldsItsCoin(t *testing.T) {
	w, phone := phoneWithACoin(t, 500_000)
	w.chain.SetFeeRate(ln.SatPerVByte(20))
	phone.close()
	require.True(t, phone.sentAChild())
	w.chain.SetFeeRate(ln.SatPerVByte(100))
	phone.caveats.Unsearched = true
	phone.besideAClaim(t)
	w.mine(1)
	require.Empty(t, phone.lent)
}
