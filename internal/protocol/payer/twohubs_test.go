package payer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// withDeadEnd gives the phone a second hub, which relays and has no route to anybody.
func withDeadEnd(t *testing.T) (w *network, deadEnd *rig.End) {
	w = newNetwork(t, setup{})
	other := w.otherHub(price)
	deadEnd = w.Open(other, rig.Capacity, rig.Half.Msat(), w.phone.Node)[0].Far
	for _, hub := range []*rig.Node{w.hub, other} {
		rig.Ask[op.Done](w.phone.Node, &op.Connect{Peer: hub.ID, Addrs: []string{rig.Machine}})
	}
	return w, deadEnd
}

func TestAHubThatIsOfflineOutranksAnothersNoRoute(t *testing.T) {
	t.Parallel()
	w, _ := withDeadEnd(t)
	b := w.invoice(w.payee, small)
	w.phone.Wire.Cut()
	w.Advance(time.Minute)
	w.failed(b.paidBy(w.phone.Node), op.PeerOffline)
	w.settle()
	b.isPaidBy(w.phone.Node)
	w.failed(w.invoice(w.Node("nowhere", rig.Options{}), small).paidBy(w.phone.Node), op.NoRoute)
}

func TestAPaymentAfterAStartWaitsForTheSlowerHub(t *testing.T) {
	t.Parallel()
	w, deadEnd := withDeadEnd(t)
	far, near := w.invoice(w.payee, small), w.invoice(deadEnd.Far.Node, small)
	w.phone.Crash()
	deadEnd.Wire.Connect()
	far.begin(w.phone.Node)
	w.succeeded(near.paidBy(w.phone.Node), 0) // It needs only the hub that is there.
	w.phone.Wire.Connect()
	w.Advance(2 * time.Second)
	require.Equal(t, op.PaymentSucceeded, far.at(w.phone.Node).Status)
}

func TestAPaymentAfterAStartWaitsForNoHubThatItDoesNotNeed(t *testing.T) {
	t.Parallel()
	w, deadEnd := withDeadEnd(t)
	named, most := w.invoice(w.payee, small), w.invoice(deadEnd.Far.Node, deadEnd.View().Spendable)
	w.phone.Crash()
	deadEnd.Wire.Connect()
	w.succeeded(most.paidBy(w.phone.Node), 0)

	w.phone.Crash()
	w.phone.Wire.Connect()
	named.Channel = w.phone.Alias
	w.succeeded(named.paidBy(w.phone.Node), price.Fee(small))
}
