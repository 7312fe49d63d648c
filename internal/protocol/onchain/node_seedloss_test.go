package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// bookedByAHubFromItsSeed has a hub pay a forward and lose its disk. The payer, whose close pays the hub no balance,
// stays away until it has taken its HTLC back. It returns the sum of the hub's losses and possible losses.
func bookedByAHubFromItsSeed(t *testing.T, payer rig.Options) ln.Sat {
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	phone := w.Node("opener", payer)
	w.Fund([]*rig.Node{phone}, 2*rig.Capacity, rig.Coin)
	w.payer = w.Open(phone, rig.Capacity, 0, w.hub)[0]
	p, _ := w.hold(stake)
	w.closeUnheard(w.payer)
	w.hub.RestoreSeed(1)
	w.payee.Wire.Connect()
	w.settleHeld(p)
	w.mineUntil(900, func() bool { return w.status(w.payer, p) == op.PaymentFailed })
	w.payer.Wire.Connect()
	w.Mine(20)
	rows := w.exported(w.payee.Far)
	return (-rows[ledger.Loss] - rows[ledger.PossibleLoss]).Sat()
}

func TestAHubFromItsSeedBooksAForwardWhosePayerKeepsItsBackup(t *testing.T) {
	t.Parallel()
	booked := bookedByAHubFromItsSeed(t, rig.Options{})
	require.GreaterOrEqual(t, booked, stake)
	require.Less(t, booked, 2*stake, "only one of the two closes has it")
}

func TestAHubFromItsSeedBooksAForwardWhosePayerKeepsNoBackup(t *testing.T) {
	t.Parallel()
	require.Equal(t, stake, bookedByAHubFromItsSeed(t, rig.Options{Features: rig.Standard()}))
}
