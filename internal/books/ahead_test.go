package books_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// newcomerBesideStranger has a phone with no channel invoice, while a stranger's unpaid ones keep its payer from getting another.
func newcomerBesideStranger(t *testing.T, o rig.Options) (*arrival, *rig.Node, *rig.Wire) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	for range 2 {
		stranger := a.Node(a.Key(), rig.Options{})
		a.Connect(stranger, a.hub)
		refused := a.invoice(stranger, firstAmount)
		refused.Hash[0]++
		a.payer.Call(refused)
		a.Advance(5 * time.Second)
	}
	a.Mine(3)
	phone := a.Node("newcomer", o)
	wire := a.Connect(phone, a.hub)
	a.pay = a.invoice(phone, largeAmount)
	return a, phone, wire
}

func (a *arrival) calm(blocks int) {
	for range blocks {
		a.Heal()
		a.Advance(time.Minute)
		a.Mine(1)
	}
}

func (a *arrival) paidAhead(phone *rig.Node) {
	a.T.Helper()
	require.Equal(a.T, op.PaymentSucceeded, a.payment().Status)
	require.Equal(a.T, op.InvoicePaid, rig.Ask[op.Invoice](phone, &op.GetInvoice{Hash: a.pay.Hash}).Status)
	require.Equal(a.T, pushed, a.export(phone).by[ledger.Open].Amount)
	a.export(a.hub)
}

func TestANewcomerPaysAheadForItsChannelThroughACrashAnywhere(t *testing.T) {
	for _, hub := range []bool{false, true} {
		rig.Sweep(t, 8, func(t *testing.T, n int) bool {
			a, phone, _ := newcomerBesideStranger(t, rig.Options{})
			a.payer.Call(a.pay)
			a.Advance(29 * time.Second)
			struck := a.AtMessage(n, map[bool]*rig.Node{false: phone, true: a.hub}[hub].Crash)
			a.Advance(4 * time.Second)
			reached := *struck
			a.calm(7)
			a.paidAhead(phone)
			return reached
		})
	}
}

func TestANewcomerWhoseRulesWouldRefuseTheChannelDoesNotPayAhead(t *testing.T) {
	a, _, _ := newcomerBesideStranger(t, rig.Options{Accept: channel.Acceptance{NoOpens: true}})
	a.payer.Call(a.pay)
	a.Advance(91 * time.Second)
	require.Equal(t, op.PaymentFailed, a.payment().Status)
}

func TestARestoredHubOpensAChannelThatWasPaidForAheadOnce(t *testing.T) {
	for _, lost := range []string{"before the opening", "before the payer is told", "in the mempool", "mined", "nothing"} {
		t.Run(lost, func(t *testing.T) {
			a, phone, wire := newcomerBesideStranger(t, rig.Options{})
			backup := a.hub.Backup()
			if strings.HasPrefix(lost, "before") {
				wire.From(a.hub).HoldAt(lnwire.TypeOpenChannel)
			}
			if lost == "before the payer is told" {
				a.payer.Far.Out.HoldAt(lnwire.TypeUpdateFulfillHTLC)
			}
			a.payer.Call(a.pay)
			a.Advance(35 * time.Second)
			answer := *rig.Last[*lnwire.ArrivalAnswer](wire.From(phone))
			answer.Note = rig.Last[*lnwire.ArrivalResult](wire.From(a.hub)).Note
			if lost == "mined" {
				a.Mine(5)
			}
			for range 2 {
				if a.hub.Crash(); lost != "nothing" {
					a.restoreHub(backup)
				}
				for range 5 {
					a.calm(1)
					wire.From(phone).Inject(new(answer))
				}
				a.paidAhead(phone)
			}
		})
	}
}
