package onchain

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/ln"
)

// owedToALightPhone has a settled payment to Bob in Alice's mined commitment, while he is off.
func owedToALightPhone(t *testing.T, amount ln.Sat) *world {
	w := newWorld(t)
	w.windowed = true
	w.alice.offer(amount, 400).reveal()
	w.bob.watch(w.bob.latest())
	w.bob.offline = true
	w.force(w.alice.commitment(1, w.fundings[0]))
	return w
}

func (n *node) hear(estimate, dearest ln.FeeRate) {
	n.estimate, n.dearest = estimate, dearest
	if n.closer.BidAgain(estimate, dearest) {
		n.act()
	}
}

// feeOfClaim fails unless that of an output is mined.
func (n *node) feeOfClaim(amount ln.Sat) ln.Sat {
	for _, m := range n.mined() {
		if ln.Sat(m.Tx.TxOut[0].Value)+m.Fee == amount {
			return m.Fee
		}
	}
	require.FailNow(n.t, "the claim is not mined")
	return 0
}

func (n *node) highestBid() (highest bid) {
	for _, b := range n.closer.state.Bids {
		if b.Rate > highest.Rate {
			highest = b
		}
	}
	return highest
}

func TestALiarThatSpeaksFirstAndJustOutbidsUsLosesNoClaim(t *testing.T) {
	market := ln.SatPerVByte(150)
	for _, first := range []bool{false, true} {
		t.Run(fmt.Sprint("first ", first), func(t *testing.T) {
			w := owedToALightPhone(t, 120_000)
			for range 3 {
				lie := max(ln.MinFeeRate, w.bob.highestBid().Rate*51/50)
				w.bob.estimate, w.bob.dearest = lie, market
				if first {
					w.bob.dearest = lie
				}
				w.bob.lightRun++
				w.bob.nap(24, market, market)
				w.bob.hear(lie, market)
			}
			w.mine(1)
			require.Positive(t, w.bob.feeOfClaim(120_000))
		})
	}
}

func TestOldBlocksThatAreShownLateRaiseNoBid(t *testing.T) {
	const amount ln.Sat = 900_000
	w := owedToALightPhone(t, amount)
	w.bob.estimate, w.bob.dearest = ln.SatPerVByte(5), ln.SatPerVByte(5000)
	w.bob.lightRun, w.bob.backlog = 1, w.height()+5*chain.FeeTarget
	for range 5 {
		w.bob.nap(chain.FeeTarget, w.bob.dearest, w.bob.dearest)
	}
	require.LessOrEqual(t, w.bob.highestBid().Fee, amount/20)
	w.mine(chain.FeeTarget)
	require.Greater(t, w.bob.highestBid().Fee, amount/20, "new blocks do")
}

// In each run the liar shows as much of the chain as it likes, in any steps and with any estimates, before and after the honest server is heard.
func TestNoLiarLosesAClaimOrHasItPayFarOverTheMarket(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			const claimWeight = 600
			market := ln.SatPerVByte(float64(10 + r.IntN(40<<r.IntN(4))))
			amount := market.Fee(claimWeight) * ln.Sat(3+r.IntN(40))
			w := owedToALightPhone(t, amount)
			phone := w.bob
			favourite := r.IntN(10)
			lie := func() ln.FeeRate {
				lies := []ln.FeeRate{ln.MinFeeRate, ln.SatPerVByte(5000), phone.highestBid().Rate * 51 / 50, market * 9 / 10, ln.FeeRate(r.Int64N(int64(market)))}
				pick := favourite
				if pick >= len(lies) {
					pick = r.IntN(len(lies))
				}
				return max(ln.MinFeeRate, lies[pick])
			}
			w.chain.SetFeeRate(market)
			for range 3 { // a twentieth, a fifth, and half
				w.mine(chain.FeeTarget + r.IntN(30))
				phone.lightRun++
				read := func(upTo int32) {
					for phone.backlog = upTo; phone.cursor.Height < upTo; {
						b := w.chain.Block(phone.cursor.Height + 1)
						phone.cursor = b.Cursor
						phone.closer.Connect(b)
					}
					phone.shownTip = upTo
					phone.act()
				}
				for range r.IntN(8) {
					said := lie()
					phone.estimate, phone.dearest = min(said, chain.UnsecondedRate), said
					read(min(w.height(), phone.cursor.Height+r.Int32N(12)))
				}
				read(w.height())
				for range 1 + r.IntN(4) {
					said := lie()
					phone.hear(min(said, market), max(said, market))
				}
			}
			w.mine(1)
			require.LessOrEqual(t, phone.feeOfClaim(amount), max(amount/20, max(2*chain.UnsecondedRate, refutedStep*market).Fee(claimWeight)))
		})
	}
}
