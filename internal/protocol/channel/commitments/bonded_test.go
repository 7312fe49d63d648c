package commitments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestBondedHTLCsCountTowardTheirPayeesBondUpToHalfItsReserve(t *testing.T) {
	const reserve, dearRate = 100_000, 100_000 // the commitment's fee alone is over maxBurn
	bondsWith := func(amount ln.Sat, bonded bool) (atOfferer, atPayee ln.Sat) {
		payee, offerer := newPair(t)
		payee.terms.Local.Reserve, offerer.terms.Remote.Reserve, payee.terms.Format = reserve, reserve, Fixed
		payee.rate, offerer.rate = dearRate, dearRate
		add := Add{Amount: amount.Msat(), Windowed: true, Bonded: bonded}
		require.NoError(t, payee.ReceiveAdd(offerer.AddHTLC(add, nil).ID, add))
		require.NoError(t, payee.checkAndAccept(offerer.signed(offerer.SignNext)))
		return offerer.open[0].RemoteBond, payee.open[0].LocalBond
	}
	without, _ := bondsWith(30_000, false)
	for amount, rise := range map[ln.Sat]ln.Sat{30_000: 30_000, 200_000: reserve / 2} {
		atOfferer, atPayee := bondsWith(amount, true)
		require.Equal(t, []ln.Sat{without + rise, without + rise}, []ln.Sat{atOfferer, atPayee})
	}
}
