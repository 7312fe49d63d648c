package books_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

func TestAPreimageForAnOfferThatWasNeverSignedIsAGain(t *testing.T) {
	const amount ln.Msat = 7_000_000
	endings := map[string]func(h *harbor, phone *rig.End){
		"a reconnection": func(_ *harbor, phone *rig.End) { phone.Wire.Reconnect() },
		"a crash":        func(h *harbor, phone *rig.End) { h.hub.Crash(); phone.Wire.Reconnect() },
		"a force-close": func(h *harbor, phone *rig.End) {
			h.order(h.hub, &op.Close{Channel: phone.Far.Alias, Force: true})
			h.Mine(400)
		},
	}
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			h, phone := halfOwner(t)
			toHub := phone.Wire.From(phone.Node)
			toHub.Hold() // The hub cannot sign the second offer until the phone has revoked.
			phone.Far.Pay(phone, amount)
			h.Run()
			unsigned := phone.Far.Pay(phone, amount)
			h.Run()
			toHub.Slip(&lnwire.AskHeight{})
			h.Run()
			toHub.Slip(&lnwire.UpdateFulfillHTLC{On: phone.On, HTLC: 1, Preimage: unsigned.Preimage})
			h.Run()
			unsigned.Succeeds()

			end(h, phone)
			h.Heal()
			h.Mine(3)
			require.Equal(t, amount, h.export(h.hub).by[ledger.Gain].Amount)
		})
	}
}
