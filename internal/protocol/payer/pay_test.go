package payer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/network/route"
)

func (b *bill) quote(from *rig.Node) any {
	call := from.ShardOf(b.Hash[:]).Call(&op.QuotePay{Pay: b.Pay, Failure: *htlc.ErrNoChannel})
	b.w.Run()
	return call.Answer
}

func TestTheHubPaysAFarNodeInParts(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	b := w.invoice(w.payee, large)
	quote := b.quote(w.hub).(*op.PaymentQuote)
	w.succeeded(b.paidBy(w.hub), quote.Fee)
	require.Len(t, w.offered(), quote.Parts)
	require.Greater(t, quote.Parts, 1)
	require.Equal(t, -large-quote.Fee, w.earned())

	b = w.invoice(w.payee, large)
	b.MultiPart = false
	b.begin(w.hub)
	w.settle()
	w.failed(b.at(w.hub), op.Unavailable)
}

func TestAPhonePaysAFarNodeAtTheQuotedPrice(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	b := w.invoice(w.payee, small)
	require.Equal(t, &op.PaymentQuote{Amount: small, Fee: price.Fee(small), Parts: 1, Trampoline: true}, b.quote(w.phone.Node))
	w.succeeded(b.paidBy(w.phone.Node), price.Fee(small))
	require.Equal(t, price.Fee(small)-rig.Policy.Fee(small), w.earned())

	w.succeeded(w.invoice(w.payee, large).paidBy(w.phone.Node), price.Fee(large))
	require.Greater(t, len(w.offered()), 2)
	require.Positive(t, w.earned())
}

func TestAPhonePaysAPeerOfTheHubWhoseInvoiceHasNoHint(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	private := w.Open(w.hub, rig.Capacity, 0, w.Node("private", rig.Options{AlwaysOn: true, AnchorReserve: 100_000, Features: rig.Standard()}))[0].Far
	w.Fund([]*rig.Node{private.Node}, rig.Coin)
	for _, payee := range []*rig.Node{private.Node, w.last[0].Node} {
		w.succeeded(w.invoice(payee, small).paidBy(w.phone.Node), price.Fee(small))
	}
}

func TestAPaymentInsideTheHubUsesNoTrampoline(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	other := w.Open(w.hub, rig.Capacity, 0, w.Node("other", rig.Options{}))[0].Far
	b := w.invoice(other.Node, small)
	b.Hints = [][]ln.Hop{{other.Hint()}}
	w.succeeded(b.paidBy(w.phone.Node), rig.Policy.Fee(small))

	other.Wire.Cut()
	b = w.invoice(other.Node, small)
	b.Hints = [][]ln.Hop{{other.Hint()}}
	w.failed(b.paidBy(w.phone.Node), op.PeerOffline)
	require.Len(t, rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out), 2)
}

// lnd's hints name a channel by its place in the chain, so the phone cannot tell that it is a private one.
func TestAPeerOfTheHubThatIsOfflineIsNotRetriedAtTheTrampolinePrice(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	noAlias := lnwire.Features(nil).Offer(lnwire.DataLossProtect, lnwire.StaticRemoteKey, lnwire.Anchors, lnwire.ChannelType)
	other := w.Open(w.hub, rig.Capacity, 0, w.Node("other", rig.Options{AlwaysOn: true, AnchorReserve: 100_000, Features: noAlias}))[0].Far
	w.Fund([]*rig.Node{other.Node}, rig.Coin)
	hint := other.Hint()
	hint.Channel = w.shortID(other)
	b := w.invoice(other.Node, small)
	b.Hints = [][]ln.Hop{{hint}}

	other.Wire.Cut()
	w.failed(b.paidBy(w.phone.Node), op.PeerOffline)
	require.Len(t, rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out), 1, "a second HTLC would pay more for the same channel, if that came back")

	w.settle()
	w.succeeded(b.paidBy(w.phone.Node), rig.Policy.Fee(small))
}

func TestARelayGoesRoundAChannelThatFails(t *testing.T) {
	t.Parallel()
	for i := range 2 {
		w := newNetwork(t, setup{})
		w.last[i].Wire.Cut()
		w.succeeded(w.invoice(w.payee, small).paidBy(w.phone.Node), price.Fee(small))
		w.Heal()
		w.out[1-i].Wire.Cut()
		w.Advance(6 * time.Hour) // what the search has learned fades
		w.succeeded(w.invoice(w.payee, small).paidBy(w.phone.Node), price.Fee(small))
		require.Equal(t, 2*(price.Fee(small)-rig.Policy.Fee(small)), w.earned())
	}
}

func TestARelayWaitsForItsRoutingPeersAndItsGraph(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	w.out[0].Wire.Cut()
	w.out[1].Wire.Cut()
	b := w.invoice(w.payee, small)
	pending := b.paidBy(w.phone.Node)
	require.Equal(t, op.PaymentPending, pending.Status)
	require.Equal(t, price.Fee(small), pending.Fee)
	w.settle()
	w.succeeded(b.at(w.phone.Node), price.Fee(small))

	w.routes.err = route.ErrNoGraph
	b = w.invoice(w.payee, small)
	b.begin(w.phone.Node)
	w.settle()
	w.failed(b.at(w.phone.Node), op.Unavailable)

	// The search forgets the room of a peer that has been offline for a while. That must not fail a payment for good.
	w.routes.err = nil
	for _, e := range w.last {
		w.routes.Graph.SetRoom(e.ID)
	}
	b.begin(w.phone.Node)
	w.settle()
	w.failed(b.at(w.phone.Node), op.Unavailable)
}

func TestThePayerHearsWhyARelayFailed(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	b := w.invoice(w.payee, large)
	b.cancel()
	w.failed(b.paidBy(w.phone.Node), op.Rejected)

	w.failed(w.invoice(w.Node("island", rig.Options{}), small).paidBy(w.phone.Node), op.NoRoute)

	b = w.invoice(w.payee, small)
	b.NeedsTrust = true
	require.Equal(t, "trust_hub", b.paidBy(w.phone.Node).Failure.Field)

	b = w.invoice(w.payee, small)
	b.Keysend = &b.preimage
	w.failed(b.paidBy(w.phone.Node), op.NoRoute)

	b = w.invoice(w.payee, small)
	b.FeeLimit = price.Fee(small) - 1
	require.Equal(t, "fee_limit_msat", b.paidBy(w.phone.Node).Failure.Field)
	require.Len(t, rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out), 2, "the last three were never sent")

	w.phone.Wire.Cut()
	w.failed(w.invoice(w.payee, small).paidBy(w.phone.Node), op.PeerOffline)
	require.Zero(t, w.earned())
}

func TestADearRouteIsPaidForOnlyWithinTheFeeLimit(t *testing.T) {
	t.Parallel()
	dear := ln.Policy{BaseFee: 1000, FeePPM: 5000, ExpiryDelta: 600}
	for _, announced := range []bool{true, false} {
		w := newNetwork(t, setup{})
		w.charge(0, dear, announced)
		w.charge(1, dear, announced)
		b := w.invoice(w.payee, small)
		b.FeeLimit = price.Fee(small)
		require.Equal(t, "fee_limit_msat", b.paidBy(w.phone.Node).Failure.Field)

		fee := rig.Policy.Fee(small) + dear.Fee(small)*5/4
		w.succeeded(w.invoice(w.payee, small).paidBy(w.phone.Node), fee)
		require.Equal(t, fee-dear.Fee(small), w.earned())
	}
}

func TestAPhoneSplitsAPaymentOverItsChannels(t *testing.T) {
	t.Parallel()
	const amount = 1_200_000_000
	for _, inside := range []bool{true, false} {
		w := newNetwork(t, setup{})
		payer := w.Node("two", rig.Options{})
		w.Open(w.hub, rig.Capacity, 700_000_000, payer, payer)
		b, policy := w.invoice(w.payee, amount), price
		if inside {
			b, policy = w.invoice(w.phone.Node, amount), rig.Policy
			b.Hints = [][]ln.Hop{{w.phone.Hint()}}
		}
		b.MultiPart = false
		w.failed(b.paidBy(payer), op.InsufficientFunds)

		b.MultiPart, b.Key = true, w.Key()
		p := b.paidBy(payer)
		require.Equal(t, op.PaymentSucceeded, p.Status, p.Failure)
		require.Equal(t, 2, p.Parts)
		events := rig.Events[op.Payment](payer)
		require.Equal(t, 2, events[len(events)-1].Parts)
		require.InDelta(t, int64(policy.Fee(amount)+policy.BaseFee), int64(p.Fee), 1)
		w.settle()
		require.Equal(t, -amount-p.Fee, w.books(payer)["payment"])

		b = w.invoice(w.payee, amount)
		w.failed(b.paidBy(payer), op.InsufficientFunds)
	}
}

func TestAPhoneIsPaidInParts(t *testing.T) {
	t.Parallel()
	const amount = 800_000_000
	for _, byHub := range []bool{false, true} {
		w := newNetwork(t, setup{})
		payee, from := w.Node("two", rig.Options{}), w.phone.Node
		if byHub {
			from = w.hub
		}
		b := w.invoice(payee, amount)
		for _, capacity := range []ln.Sat{700_000, 300_000} {
			b.Hints = append(b.Hints, []ln.Hop{w.Open(w.hub, capacity, 0, payee)[0].Far.Hint()})
		}
		p := b.paidBy(from)
		require.Equal(t, op.PaymentSucceeded, p.Status, p.Failure)
		w.settle()
		require.Equal(t, -amount-p.Fee, w.books(from)["payment"])
	}
}

func TestHintsThatDoNotFitAreLeftOut(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	hidden := w.Open(w.last[1].Node, rig.Capacity, 0, w.Node("hidden", rig.Options{Features: rig.Standard()}))[0].Far
	b := w.invoice(hidden.Node, small)
	for range 30 {
		b.Hints = append(b.Hints, []ln.Hop{hidden.Hint()})
	}
	w.succeeded(b.paidBy(w.phone.Node), price.Fee(small))
}

func TestAPaymentWaitsForTheOnlyRoutingPeerThatLeadsToItsPayee(t *testing.T) {
	t.Parallel()
	for name, room := range map[string][]ln.Msat{"offline": nil, "drained": {1_000_000}} {
		w := newNetwork(t, setup{})
		w.routes.Graph.Remove(w.last[1].Alias, w.last[1].ID, w.payee.ID)
		for from, fee := range map[*rig.Node]ln.Msat{w.hub: rig.Policy.Fee(small), w.phone.Node: price.Fee(small)} {
			w.routes.Graph.SetRoom(w.last[0].ID, room...)
			b := w.invoice(w.payee, small)
			b.begin(from)
			w.settle()
			w.failed(b.at(from), op.Unavailable)

			require.Equal(t, op.PaymentPending, b.paidBy(from).Status, name)
			w.routes.Graph.SetRoom(w.last[0].ID, 900_000_000)
			w.settle()
			w.succeeded(b.at(from), fee)
		}
	}
}

func TestARelayIsRepricedWhileItsCheapRoutingPeerIsAway(t *testing.T) {
	t.Parallel()
	dear := ln.Policy{BaseFee: 1000, FeePPM: 5000, ExpiryDelta: 144}
	w := newNetwork(t, setup{})
	w.charge(1, dear, true)
	w.routes.Graph.SetRoom(w.last[0].ID)
	w.succeeded(w.invoice(w.payee, small).paidBy(w.phone.Node), rig.Policy.Fee(small)+dear.Fee(small)*5/4)
}

func TestARelayIsNotRepricedIfItsRoutingPeerReturnsDuringTheSearchForAPrice(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	w.routes.roomless = 2 // After the first, the hub tries the payee as a direct peer.
	w.succeeded(w.invoice(w.payee, small).paidBy(w.phone.Node), price.Fee(small))
	require.Len(t, rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out), 1, "the phone may have been closed")
}

// Their onions are peeled and built in shared batches, and each must still get its own.
func TestRelaysThatArriveTogetherEachGetTheirOwnOutcome(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	var bills []*bill
	for i := range ln.Msat(6) {
		bills = append(bills, w.invoice(w.payee, small/10+1000*i))
	}
	bills[2].cancel()
	for _, b := range bills {
		w.phone.ShardOf(b.Hash[:]).Call(new(b.Pay))
	}
	w.Advance(2 * time.Second)
	var kept ln.Msat
	for _, b := range bills {
		if b == bills[2] {
			w.failed(b.at(w.phone.Node), op.Rejected)
			continue
		}
		w.succeeded(b.at(w.phone.Node), price.Fee(b.Amount))
		kept += price.Fee(b.Amount) - rig.Policy.Fee(b.Amount)
	}
	require.Equal(t, kept, w.earned())
}

func (w *network) shortID(e *rig.End) ln.ShortID {
	at := e.View().Funding
	funding, _ := w.Chain.Lookup(at.Hash)
	return ln.NewShortID(uint32(funding.Height), uint32(w.Chain.Block(funding.Height).Tx(at.Hash).Index), uint16(at.Index))
}
