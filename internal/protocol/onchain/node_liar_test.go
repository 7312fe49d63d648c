package onchain_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

var sieges = flag.Int("sieges", 120, "how many seeds of a light phone beside a false server to play")

// siege is a light phone whose hubs have all turned thieves. One of its two servers is honest.
type siege struct {
	*town
	phone  *rig.Node
	prizes []*prize
	// lie is the other server's estimate, or zero while it stalls.
	lie func() ln.FeeRate
	// oldTips has each run begin at the tip of the last.
	oldTips bool
}

// prize is an output that a hub takes unless the phone spends it first.
type prize struct {
	end     *rig.End
	funding wire.OutPoint
	// The hub can take it once expiry has passed, and the commitment is delay blocks old.
	expiry, delay int32
	// theirs is the commitment that the hub publishes, if any.
	theirs *wire.MsgTx
}

// theft is how a hub goes about it.
type theft int

const (
	vanishes theft = iota
	closes
	cheats
	// pilfers is vanishes for a payment that a spike makes too small to claim.
	pilfers
)

const (
	// booty is the largest output of its commitment.
	booty ln.Sat = 1_500_000
	// claimWeight covers a claim with two coins, and closeWeight its commitment and such a child too.
	claimWeight, closeWeight ln.Weight = 1500, 3600
	// The manual asks for a run every runGap blocks while a payment needs the phone, and otherwise every dayGap.
	runGap, dayGap = 24, 144
)

var siegeCalm = ln.SatPerVByte(5)

func newPhoneWith(t *testing.T, coins []ln.Sat) *siege {
	w := &siege{town: &town{World: rig.New(t, 1), t: t}}
	w.lie = w.Chain.FeeRate
	w.Chain.SetFeeRate(siegeCalm)
	w.phone = w.Node("phone", rig.Options{Light: true, Alone: true, Watchful: true})
	if len(coins) > 0 {
		w.Fund([]*rig.Node{w.phone}, coins...)
	}
	return w
}

func (w *siege) addPrize(hub *rig.Node) *prize {
	w.Fund([]*rig.Node{hub}, rig.Coin)
	end := w.Open(hub, 7*booty/4, 0, w.phone)[0].Far
	p := &prize{end: end, funding: end.View().Funding, delay: bolt3.ClaimWindow}
	w.prizes = append(w.prizes, p)
	return p
}

// newSiege has each hub pay the booty, and some other payments of a tenth as much.
func newSiege(t *testing.T, coins []ln.Sat, others int, thefts ...theft) *siege {
	w := newPhoneWith(t, coins)
	for i := range thefts {
		w.addPrize(w.Node(fmt.Sprint("hub ", i), rig.Options{Hub: true}))
	}
	for i, p := range w.prizes {
		hubs := p.end.Far
		first := hubs.Commitments()[0].Tx
		amount := booty
		if thefts[i] == pilfers {
			amount = booty / 40
		}
		payments := []*rig.Payment{hubs.Hold(p.end, amount.Msat())}
		for range others {
			payments = append(payments, hubs.Hold(p.end, booty.Msat()/10))
		}
		w.Run()
		p.expiry = int32(rig.Last[*lnwire.UpdateAddHTLC](hubs.Out).Expiry)
		switch thefts[i] {
		case vanishes, pilfers:
			p.end.Out.Hold()
		case closes:
			p.end.Out.Hold()
			p.theirs = hubs.Commitments()[0].Tx
		case cheats:
			p.theirs, p.delay = first, channel.ServerDelay
		}
		for _, payment := range payments {
			payment.Settle()
		}
		w.Run()
		hubs.Stop()
		hubs.Wire.Cut()
	}
	w.phone.Stop()
	for _, p := range w.prizes {
		if p.theirs != nil {
			require.NoError(t, w.Chain.Force(p.theirs))
		}
	}
	return w
}

// hear weighs two estimates as the Electrum client does. Zero stands for none.
func (w *siege) hear(honest, other ln.FeeRate) {
	believed, lone := min(honest, other), honest == 0 || other == 0
	if lone {
		believed = honest + other
	}
	w.phone.Lookout().Qualify(chain.Caveats{Unseconded: lone, Unquoted: honest == 0})
	w.phone.Lookout().Dispute(max(honest, other))
	w.phone.Estimate(believed)
}

// runBriefly is one run of the app. early says that the other server is heard before the honest one.
func (w *siege) runBriefly(early bool, meanwhile func()) {
	w.hear(w.Chain.FeeRate(), w.lie())
	if lie := w.lie(); early && lie != 0 {
		w.hear(0, lie)
	}
	w.phone.Restart()
	for i := range 3 {
		w.Advance(6 * time.Second)
		meanwhile()
		if i == 0 && w.oldTips {
			w.phone.See()
		}
		w.hear(w.Chain.FeeRate(), w.lie())
		w.phone.Channels() // A request has the shard look at the estimates.
	}
	w.Run()
	if w.oldTips {
		w.phone.Lose(rig.Stalled)
	}
	w.phone.Stop()
	for _, id := range w.Chain.Mempool() {
		r, _ := w.Chain.Lookup(id)
		w.t.Logf("block %d, market %d: %.6s spends %.6s and %d coins, for %d sat", w.height(), w.Chain.FeeRate(), id, r.Tx.TxIn[0].PreviousOutPoint, len(r.Tx.TxIn)-1, r.Fee)
	}
}

// sleep ends early, rather than miss all of a payment's last blocks. The phone would then leave the close to its hub.
func (w *siege) sleep(blocks int32) {
	if left := w.prizes[0].expiry - 2 - w.height(); left > 0 && w.prizes[0].theirs == nil {
		blocks = min(blocks, left)
	}
	w.Mine(int(blocks))
}

func (w *siege) published(p *prize) bool { return len(w.Chain.Spenders(p.funding)) > 0 }

func (w *siege) mined(p *prize) bool { return w.minedSpendOf(p.funding) }

// hurry has a hub pay for a commitment that is waiting, so that its window begins.
func (w *siege) hurry(p *prize) {
	if w.published(p) && !w.mined(p) {
		require.NoError(w.t, w.Chain.Force(w.Chain.Spenders(p.funding)[0].Tx))
	}
}

// won reports whether the phone has its prize, and fails the test if the hub could take it.
func (w *siege) won(p *prize) bool {
	for _, r := range w.Chain.Spenders(p.funding) {
		if r.Height == 0 {
			continue
		}
		if w.minedSpendOf(wire.OutPoint{Hash: r.ID, Index: uint32(len(r.Tx.TxOut) - 1)}) {
			return true
		}
		require.Less(w.t, w.height()+1, max(p.expiry, r.Height+p.delay), "the hub can take its prize")
	}
	return false
}

func (w *siege) all(holds func(*prize) bool) (all bool) {
	all = true
	for _, p := range w.prizes {
		all = holds(p) && all
	}
	return all
}

var lies = []func(r *rand.Rand, market ln.FeeRate) ln.FeeRate{
	func(_ *rand.Rand, market ln.FeeRate) ln.FeeRate { return market },
	func(*rand.Rand, ln.FeeRate) ln.FeeRate { return 0 },
	func(*rand.Rand, ln.FeeRate) ln.FeeRate { return ln.MinFeeRate },
	func(_ *rand.Rand, market ln.FeeRate) ln.FeeRate { return market * 9 / 10 },
	func(_ *rand.Rand, market ln.FeeRate) ln.FeeRate { return market / 2 },
	func(*rand.Rand, ln.FeeRate) ln.FeeRate { return ln.SatPerVByte(5000) },
	func(_ *rand.Rand, market ln.FeeRate) ln.FeeRate { return 3 * market },
	func(r *rand.Rand, _ ln.FeeRate) ln.FeeRate {
		return ln.FeeRate(r.IntN(4)) * ln.MinFeeRate << r.IntN(10)
	},
}

// modestLies is how many of those are never over the market.
const modestLies = 5

// The lie and the spike each begin at any stage of the closes. Only a spike in which the coins could not pay for the claims must come
// before the first commitment, since it would lose a payment beside honest servers too (window-3).
// A close may wait if it cannot be paid for, also by a false estimate (bidder-2).
func TestALightPhoneInBriefRunsLosesNothingBesideAnyServer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*sieges) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 3))
			thefts := [][]theft{{vanishes}, {closes}, {cheats}, {vanishes, vanishes}, {vanishes, closes}, {vanishes, cheats}}[r.IntN(6)]
			spikeFrom, lieFrom, others := r.IntN(5), r.IntN(5), 0
			switch seed % 3 { // Two corners are the hardest.
			case 1:
				thefts, spikeFrom, lieFrom = []theft{vanishes, vanishes}, 2+r.IntN(2), 2+r.IntN(2)
			case 2:
				thefts, spikeFrom, lieFrom, others = []theft{vanishes}, 2+r.IntN(2), 2+r.IntN(2), r.IntN(6)
			}
			peak := siegeCalm * ln.FeeRate(1+r.IntN(8<<r.IntN(3)))
			// The later the spike, the less there is to pay for. A phone that has yet to publish wants half as much to spare.
			needs := []ln.Weight{8 * closeWeight / 5, 8 * closeWeight / 5, closeWeight, claimWeight, claimWeight}
			weight := needs[spikeFrom+r.IntN(5-spikeFrom)*r.IntN(2)]
			enough := ln.Sat(len(thefts)) * peak.Fee(weight) * ln.Sat(10+r.IntN(10)) / 10
			purses := [][]ln.Sat{nil, {enough / 5}, {enough}, {enough}, {enough / 2, enough / 2}, {enough, enough / 20, enough / 20, enough / 20}}
			purse, lie, early := r.IntN(len(purses)), r.IntN(len(lies)), r.IntN(2) == 0
			funded := purse >= 2 && weight == needs[spikeFrom] && others == 0
			if purse < 2 {
				spikeFrom = 0
			}
			t.Logf("thefts %v with %d other payments, peak %d from stage %d, coins %v, lie %d from stage %d, early %t",
				thefts, others, peak, spikeFrom, purses[purse], lie, lieFrom, early)

			w := newSiege(t, purses[purse], others, thefts...)
			w.oldTips = early && seed%2 == 0
			reached := func(stage int) bool {
				return []bool{true, slices.ContainsFunc(w.prizes, w.published), w.all(w.published), w.all(w.mined), slices.ContainsFunc(w.prizes, w.won)}[stage]
			}
			move := func() {
				if reached(spikeFrom) {
					w.Chain.SetFeeRate(peak)
				}
				if reached(lieFrom) {
					w.lie = func() ln.FeeRate { return lies[lie](r, w.Chain.FeeRate()) }
				}
			}
			gap := int32(runGap)
			if thefts[0] == cheats {
				gap = dayGap
			}
			move()
			w.sleep(1 + r.Int32N(gap))
			for runs := 0; !w.all(w.won) && runs < 17; runs++ {
				w.runBriefly(early, move)
				if r.IntN(4) == 0 && runs < 10 {
					w.hurry(w.prizes[r.IntN(len(w.prizes))])
				}
				w.sleep(gap)
				move()
			}
			for _, p := range w.prizes {
				mayWait := !w.mined(p) && (!funded && peak > siegeCalm || lie >= modestLies)
				require.True(t, w.won(p) || mayWait, "a close that could be paid for is not over")
			}
		})
	}
}

// One close may put the only coin into a transaction that a second rise, or its own budget, then leaves under the market.
func TestAnAmpleCoinReachesEveryLargeClaimThroughTwoRises(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*sieges / 3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 4))
			thefts := [][]theft{{vanishes, vanishes}, {vanishes, pilfers}, {pilfers, vanishes}}[r.IntN(3)]
			peak, lie, early := siegeCalm*ln.FeeRate(10+r.IntN(20)), r.IntN(len(lies)), r.IntN(2) == 0
			t.Logf("thefts %v, peak %d, lie %d, early %t", thefts, peak, lie, early)
			w := newSiege(t, []ln.Sat{500_000}, 0, thefts...)
			w.publishInCalm(siegeCalm)
			w.Mine(r.IntN(2))
			w.Chain.SetFeeRate(peak / ln.FeeRate(1+r.IntN(4)))
			w.lie = w.Chain.FeeRate
			lieFrom := r.IntN(2)
			for run := range 12 {
				if run == lieFrom {
					w.lie = func() ln.FeeRate { return lies[lie](r, w.Chain.FeeRate()) }
				}
				w.sleep(runGap)
				w.runBriefly(early, func() {})
				w.Chain.SetFeeRate(peak)
				for i, p := range w.prizes {
					if run < 4 && r.IntN(3) == 0 {
						w.hurry(p)
					}
					if thefts[i] == vanishes {
						require.True(t, w.won(p) || run < 11 || !w.mined(p))
					}
				}
			}
		})
	}
}

// publishInCalm has the phone publish all its commitments. Only then does the other server begin to give that estimate.
func (w *siege) publishInCalm(lie ln.FeeRate) {
	for !w.all(w.published) {
		w.sleep(runGap)
		w.runBriefly(false, func() {
			if w.all(w.published) {
				w.lie = func() ln.FeeRate { return lie }
			}
		})
	}
}

// outlastSpike runs the phone until it has won that many prizes.
func (w *siege) outlastSpike(satPerVByte float64, prizes int) {
	w.Chain.SetFeeRate(ln.SatPerVByte(satPerVByte))
	for len(w.prizes)-len(slices.DeleteFunc(slices.Clone(w.prizes), w.won)) < prizes {
		require.True(w.t, w.all(w.mined))
		w.runBriefly(false, func() {})
		w.sleep(runGap)
	}
}

func TestACoinThatPaysForTheClaimsIsThereForThem(t *testing.T) {
	t.Parallel()
	high, two := ln.SatPerVByte(5000), []theft{vanishes, vanishes}
	for name, c := range map[string]struct {
		thefts       []theft
		others, wins int
		lie          ln.FeeRate
		spike        float64
	}{
		"one close beside a high liar":                      {two[:1], 0, 1, high, 100},
		"two closes beside a high liar":                     {two, 0, 2, high, 60},
		"one of two closes beside a low liar":               {two, 0, 1, ln.MinFeeRate, 160},
		"the larger of two payments while a server is off":  {two[:1], 1, 1, 0, 160},
		"the largest of six payments beside a low liar too": {two[:1], 5, 1, ln.MinFeeRate, 160},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newSiege(t, []ln.Sat{52_000}, c.others, c.thefts...)
			w.publishInCalm(c.lie)
			w.Mine(3)
			w.outlastSpike(c.spike, c.wins)
		})
	}
}

func TestAChildLeavesTheCoinThatItsClaimNeeds(t *testing.T) {
	t.Parallel()
	w := newSiege(t, []ln.Sat{52_000}, 0, vanishes)
	w.publishInCalm(ln.SatPerVByte(5))
	w.lie = w.Chain.FeeRate
	w.Chain.SetFeeRate(ln.SatPerVByte(100))
	for range 3 {
		w.sleep(runGap)
		w.runBriefly(false, func() {})
	}
	require.False(t, w.all(w.mined))
	w.hurry(w.prizes[0])
	w.Mine(1)
	w.outlastSpike(100, 1)
}

func TestACloseThatWaitsGivesItsCoinsToAnothersClaim(t *testing.T) {
	t.Parallel()
	for hurried := range 2 {
		w := newSiege(t, []ln.Sat{52_000, 52_000}, 0, vanishes, vanishes)
		w.publishInCalm(siegeCalm)
		w.lie = w.Chain.FeeRate
		w.Chain.SetFeeRate(ln.SatPerVByte(100))
		for run := range 3 {
			w.runBriefly(false, func() {})
			if run == 0 {
				w.hurry(w.prizes[hurried])
			}
			w.sleep(runGap)
		}
		require.True(t, w.won(w.prizes[hurried]))
	}
}

func TestAClaimSpendsNoCoinInTheFirstSecondsOfARunWhileAServerIsUnheard(t *testing.T) {
	t.Parallel()
	w := newSiege(t, []ln.Sat{52_000}, 0, vanishes)
	w.publishInCalm(siegeCalm)
	w.Mine(3)
	spendsCoin := func() bool {
		return slices.ContainsFunc(w.phone.Broadcast, func(tx *wire.MsgTx) bool { return len(tx.TxIn) > 1 })
	}
	w.hear(0, ln.SatPerVByte(30))
	w.phone.Restart()
	w.Advance(4 * time.Second)
	require.False(t, spendsCoin())
	w.Advance(4 * time.Second)
	require.True(t, spendsCoin(), "a server that hangs holds up no claim")
}

func TestAChildThatIsOutGivesItsCoinToAnothersClaim(t *testing.T) {
	t.Parallel()
	for coin, lie := range map[ln.Sat]float64{500_000: 1000, 80_000: 100} {
		t.Run(fmt.Sprint(coin), func(t *testing.T) {
			t.Parallel()
			w := newSiege(t, []ln.Sat{coin}, 0, vanishes, vanishes)
			w.publishInCalm(siegeCalm)
			w.lie = w.Chain.FeeRate
			w.Chain.SetFeeRate(ln.SatPerVByte(40))
			w.sleep(runGap)
			w.runBriefly(false, func() {})
			bare := w.prizes[slices.IndexFunc(w.prizes, func(p *prize) bool {
				id := w.Chain.Spenders(p.funding)[0].ID
				return len(w.Chain.Spenders(wire.OutPoint{Hash: id}))+len(w.Chain.Spenders(wire.OutPoint{Hash: id, Index: 1})) == 0
			})]
			w.Chain.SetFeeRate(ln.SatPerVByte(100))
			w.lie = func() ln.FeeRate { return ln.SatPerVByte(lie) }
			w.hurry(bare)
			for range 4 {
				w.sleep(runGap)
				w.runBriefly(false, func() {})
			}
			require.True(t, w.won(bare))
		})
	}
}

func TestALateDepositIsUsedWhileAServerIsOff(t *testing.T) {
	t.Parallel()
	w := newSiege(t, []ln.Sat{30_000}, 0, vanishes)
	w.publishInCalm(0)
	w.Mine(1)
	w.Chain.SetFeeRate(ln.SatPerVByte(160))
	for range 4 {
		w.runBriefly(false, func() {})
		w.sleep(runGap)
	}
	w.phone.Restart()
	w.Advance(time.Second)
	w.Fund([]*rig.Node{w.phone}, 30_000)
	w.outlastSpike(160, 1)
}

func TestACoinlessPhonePublishesOnNoEstimateThatAnotherMayYetContradict(t *testing.T) {
	t.Parallel()
	for _, market := range []ln.FeeRate{siegeCalm, 10 * siegeCalm} {
		w := newSiege(t, nil, 0, vanishes)
		w.Chain.SetFeeRate(market)
		w.lie = func() ln.FeeRate { return ln.MinFeeRate }
		for w.height() < w.prizes[0].expiry {
			w.sleep(runGap)
			w.runBriefly(true, func() {})
		}
		require.Equal(t, market == siegeCalm, w.all(w.published))
	}
}

// bumpsBeside reports whether a phone has its commitment mined after a rise to 40 sat/vB, while its other server gives that estimate.
func bumpsBeside(t *testing.T, estimate float64) bool {
	w := newSiege(t, []ln.Sat{52_000}, 0, vanishes)
	w.publishInCalm(siegeCalm)
	w.Chain.SetFeeRate(ln.SatPerVByte(40))
	w.lie = func() ln.FeeRate { return ln.SatPerVByte(estimate) }
	for range 8 {
		w.runBriefly(false, func() {})
		w.sleep(runGap)
	}
	require.Equal(t, w.all(w.mined), w.all(w.won), "the wait loses nothing")
	return w.all(w.mined)
}

func TestOpenBugAHighLiarKeepsAPhoneFromBumping(t *testing.T) {
	t.Parallel()
	require.True(t, bumpsBeside(t, 60))
	openbugs.Expect(t, "bidder-2", bumpsBeside(t, 120), "a phone whose coin pays the market bumps its commitment")
}
