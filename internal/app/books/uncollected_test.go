package books_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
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

// The peer breaks the rules: it settles an HTLC that is not signed, or fails one that it had settled before a reconnection.
func TestAPaymentThatComesBackAfterItsPreimageDeliversNothing(t *testing.T) {
	const amount ln.Msat = 7_000_000
	for _, signed := range []bool{false, true} {
		t.Run(fmt.Sprint("signed ", signed), func(t *testing.T) {
			h := &harbor{World: rig.New(t, 1)}
			h.hub = h.Node("hub", rig.Options{Hub: true, Shards: 3})
			h.Fund([]*rig.Node{h.hub}, 2*rig.Capacity, rig.Coin)
			phone := h.Open(h.hub, rig.Capacity, rig.Half.Msat(), h.Node("phone", rig.Options{}))[0].Far
			for round := range uint64(6) { // Some of the payments are on another shard than their channel.
				toHub := phone.Wire.From(phone.Node)
				id := round
				if !signed {
					toHub.Hold() // The hub cannot sign the second offer until the phone has revoked.
					phone.Far.Pay(phone, amount)
					h.Run()
					id++
				}
				p := phone.Far.Hold(phone, amount)
				h.Run()
				toHub.Slip(&lnwire.UpdateFulfillHTLC{On: phone.On, HTLC: id, Preimage: p.Preimage})
				p.Succeeds()
				phone.Wire.Reconnect()
				p.Cancel()
				h.Heal()
				h.Advance(time.Second)
				hash := p.Preimage.Hash()
				require.Equal(t, amount, h.hub.ShardOf(hash[:]).Ask(&op.GetPayment{Hash: hash}).(*op.Payment).Undelivered)
			}
			require.Equal(t, 6*amount, h.export(h.hub).by[ledger.Gain].Amount)
		})
	}
}
