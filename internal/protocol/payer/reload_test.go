package payer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAConnectedPhoneLearnsAReloadedTrampolinePrice(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	for _, ppm := range []uint32{2 * price.FeePPM, price.FeePPM / 2} {
		fees := op.Price{Base: price.BaseFee, PPM: ppm}
		w.hub.Reload(op.Prices{Forwarding: op.Price{Base: rig.Policy.BaseFee, PPM: rig.Policy.FeePPM}, Trampoline: fees})
		w.Run()
		require.Equal(t, fees.In(price), w.phone.View().Trampoline)

		w.phone.Wire.Cut()
		w.Heal()
		require.Equal(t, fees.In(price), w.phone.View().Trampoline, "whatever the init said")
	}
}

func TestARelayNamesAPriceThatItWouldTake(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	w.hub.Reload(op.Prices{Forwarding: op.Price{Base: rig.Policy.BaseFee, PPM: rig.Policy.FeePPM}, Trampoline: op.Price{Base: 1}})
	w.Run()
	p := w.invoice(w.payee, small).paidBy(w.phone.Node)
	require.Equal(t, op.PaymentSucceeded, p.Status, p.Failure)
	require.GreaterOrEqual(t, p.Fee, rig.Policy.Fee(small))
}
