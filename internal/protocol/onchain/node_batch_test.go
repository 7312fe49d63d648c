package onchain_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAPhonesShortCoinPaysForItsLargestClaims(t *testing.T) {
	t.Parallel()
	amounts := []ln.Sat{25_000, 70_000, 24_000, 60_000}
	for _, c := range []struct {
		coin    ln.Sat
		market  float64
		claimed []ln.Sat
	}{
		{30_000, 25, amounts},
		{30_000, 40, []ln.Sat{25_000, 70_000, 60_000}},
		{21_000, 40, []ln.Sat{70_000, 60_000}},
		{9_000, 25, []ln.Sat{70_000}}, // less than the four prepaid claims together
	} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(c.coin, " sat at ", c.market, ", deposited late: ", late), func(t *testing.T) {
				t.Parallel()
				w := coinless(t, ln.SatPerVByte(5))
				if !late {
					w.Fund([]*rig.Node{w.payee.Node}, c.coin)
				}
				var held []*rig.Payment
				for _, amount := range amounts {
					p, _ := w.hold(amount)
					held = append(held, p)
				}
				w.hub.Stop()
				w.payee.Wire.Cut()
				for _, p := range held {
					p.Settle()
				}
				w.forceClose(w.payee)
				w.payee.Stop()
				w.Mine(1)
				w.Chain.SetFeeRate(ln.SatPerVByte(c.market))
				w.payee.Restart()
				w.Mine(10)
				if late {
					w.Fund([]*rig.Node{w.payee.Node}, c.coin)
				}
				claimed := func() (all []ln.Sat) {
					for _, amount := range amounts {
						if mined, _ := w.minedSpend(w.outputOf(w.closedBy(w.payee), amount)); mined != 0 {
							all = append(all, amount)
						}
					}
					return all
				}
				w.Mine(10)
				require.Equal(t, c.claimed, claimed())

				w.Chain.SetFeeRate(ln.SatPerVByte(10))
				w.Mine(3)
				require.Equal(t, amounts, claimed(), "the prepaid claims take the rest after the spike")
			})
		}
	}
}
