package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugAPaymentFailsWhileAnEstimateIsToCome(t *testing.T) {
	const amount = 150_000_000
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{Watchful: true})
	w.Fund([]*rig.Node{hub}, 2*rig.Coin)
	ours := w.Open(hub, 5_000_000, 0, phone)[0]
	phone.Lookout().Qualify(chain.Caveats{Unquoted: true, Unseconded: true})
	payment := ours.Pay(ours.Far, amount)
	w.Advance(3 * time.Second)
	phone.Lookout().Qualify(chain.Caveats{Unseconded: true}) // The server is excused.
	w.Advance(10 * time.Second)
	failure := payment.Failure()
	w.Must(failure == nil || failure.Code == op.Busy, "it fails only as busy", failure)
	ours.Pay(ours.Far, amount).Succeeds()
	openbugs.Expect(t, "auction-5", failure == nil, "a payment to a coinless phone waits until a server answers or is excused", failure)
}
