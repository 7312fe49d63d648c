package payer_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/network/route"
)

// These are the ways in which other implementations' trampolines have exposed money. Those that involve a restart are in faults_test.go.

// via is a path through the first routing peer, whatever the graph says.
func (w *network) via(amount ln.Msat, policy ln.Policy) route.Path {
	return route.Path{Amount: amount, Hops: []ln.Hop{{Node: w.last[0].ID, Channel: w.last[0].Alias, Policy: policy}}}
}

// In eclair a second search relaxed the limit on expiry, so that the outgoing HTLC outlived the incoming one.
func TestEveryMixOfARelayKeepsTheMarginOfAForward(t *testing.T) {
	t.Parallel()
	for _, in := range []lnwire.Features{lnwire.Offered(), rig.Plain()} {
		for _, out := range []bool{false, true} {
			t.Run(fmt.Sprint("windowed in ", in.Has(lnwire.ClaimWindow), " out ", out), func(t *testing.T) {
				t.Parallel()
				w := newNetwork(t, setup{phone: rig.Options{Features: in}, windowed: out})
				margin := rig.Policy.ExpiryDelta + uint16(risk.Window(out))
				longest := rig.Policy
				w.routes.edit = func(q *route.Query, _ []route.Path) []route.Path { return []route.Path{w.via(q.Amount, longest)} }

				longest.ExpiryDelta = price.ExpiryDelta - margin + 1
				require.Equal(t, op.PaymentFailed, w.invoice(w.payee, small).paidBy(w.phone.Node).Status)
				require.Empty(t, w.offered())

				longest.ExpiryDelta--
				w.succeeded(w.invoice(w.payee, small).paidBy(w.phone.Node), price.Fee(small))
				incoming, outgoing := rig.Last[*lnwire.UpdateAddHTLC](w.phone.Out), w.offered()[0]
				require.Equal(t, []bool{in.Has(lnwire.ClaimWindow), out}, []bool{incoming.Windowed, outgoing.Windowed})
				require.EqualValues(t, margin, incoming.Expiry-outgoing.Expiry)
			})
		}
	}
}

// In eclair a negative fee enlarged the budget.
func TestNoAnswerOfTheSearchMakesTheHubOverpay(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	spare := price.Fee(small) - rig.Policy.Fee(small)
	charging := func(fee ln.Msat) ln.Policy { return ln.Policy{BaseFee: fee, ExpiryDelta: 80} }
	for name, paths := range map[string][]route.Path{
		"a fee past the budget":  {w.via(small, charging(spare+1))},
		"a negative fee":         {w.via(small/2, charging(-small)), w.via(small/2, charging(small))},
		"a fee that overflows":   {w.via(small, charging(math.MaxInt64))},
		"more than is due":       {w.via(small+1, charging(0))},
		"a negative part":        {w.via(-small, charging(0)), w.via(2*small, charging(0))},
		"the budget spent twice": {w.via(small/2, charging(spare)), w.via(small/2, charging(spare))},
		"no path at all":         nil,
	} {
		w.routes.edit = func(*route.Query, []route.Path) []route.Path { return paths }
		b := w.invoice(w.payee, small)
		b.begin(w.phone.Node)
		require.False(t, w.agree(b), name)
	}
	require.Len(t, w.offered(), 1, "only the first half that has the whole budget")

	w.routes.edit = func(*route.Query, []route.Path) []route.Path {
		return slices.Repeat([]route.Path{w.via(small, charging(spare))}, 2)
	}
	w.succeeded(w.invoice(w.payee, small).paidBy(w.phone.Node), price.Fee(small))
	require.Equal(t, rig.Policy.Fee(small), w.earned())
}

// forge has the phone send an onion of the test's making with its HTLC for a bill, and returns what the hub answers.
func (w *network) forge(b *bill, edit func(outer *onion.Payload, inner *onion.TrampolinePayload)) onion.Code {
	w.t.Helper()
	var secrets []onion.Secret
	rig.Edit(w.phone.Out, func(m *lnwire.UpdateAddHTLC) {
		outer := onion.Payload{Amount: m.Amount, Expiry: m.Expiry}
		inner := onion.TrampolinePayload{Amount: b.Amount, Expiry: m.Expiry - uint32(price.ExpiryDelta), Payee: b.Payee, Payment: onion.PaymentData{Secret: b.Secret, Total: b.Amount}}
		edit(&outer, &inner)
		wrap := func(size int, session byte, payload []byte) []byte {
			packet, secret, err := onion.Build(w.phone.Shard().Env().Curve(), size, curve.Scalar{session}, []onion.Hop{{Node: w.hub.ID, Payload: payload}}, m.Hash[:])
			require.NoError(w.t, err)
			secrets = append(secret, secrets...)
			return packet
		}
		outer.Trampoline = new(wrap(600, 1, inner.Encode()))
		m.Onion = wrap(onion.PaymentSize, 2, outer.Encode())
	})
	require.Equal(w.t, op.PaymentFailed, b.paidBy(w.phone.Node).Status)
	_, f, err := onion.Unwrap(secrets, rig.Last[*lnwire.UpdateFailHTLC](w.phone.Far.Out).Reason)
	require.NoError(w.t, err)
	return f.Code
}

// eclair let a difference of expiries wrap at 32 bits. It and Electrum went by amounts in the onion that no HTLC had brought.
func TestAnOnionCannotPromiseWhatItsHTLCLacks(t *testing.T) {
	t.Parallel()
	type outer = *onion.Payload
	type inner = *onion.TrampolinePayload
	w := newNetwork(t, setup{})
	for name, c := range map[string]struct {
		edit func(outer, inner)
		want onion.Code
	}{
		"an expiry after the incoming one": {func(o outer, i inner) { i.Expiry = o.Expiry + 1 }, onion.TrampolineFeeOrExpiry},
		"the last expiry":                  {func(_ outer, i inner) { i.Expiry = math.MaxUint32 }, onion.TrampolineFeeOrExpiry},
		"one block too few":                {func(_ outer, i inner) { i.Expiry++ }, onion.TrampolineFeeOrExpiry},
		"an expiry that has passed":        {func(_ outer, i inner) { i.Expiry = 1 }, onion.TemporaryTrampolineFailure},
		"one msat too much":                {func(_ outer, i inner) { i.Amount++; i.Payment.Total++ }, onion.TrampolineFeeOrExpiry},
		"more than came in":                {func(o outer, i inner) { o.Amount *= 2; i.Amount *= 2; i.Payment.Total *= 2 }, onion.FinalIncorrectAmount},
		"a set of incoming HTLCs":          {func(o outer, _ inner) { o.Payment = &onion.PaymentData{Total: 2 * o.Amount} }, onion.FinalIncorrectAmount},
		"nothing to deliver":               {func(_ outer, i inner) { i.Amount = 0 }, onion.InvalidPayload},
		"the hub as the payee":             {func(_ outer, i inner) { i.Payee = w.hub.ID }, onion.UnknownNextTrampoline},
		"a payee that is no key":           {func(_ outer, i inner) { i.Payee = ln.NodeID{} }, onion.UnknownNextTrampoline},
		"empty hints":                      {func(_ outer, i inner) { i.Payee, i.Hints = rig.IDOf("nobody"), make([][]ln.Hop, 60) }, onion.UnknownNextTrampoline},
		"a hint that takes the budget": {func(_ outer, i inner) {
			i.Payee, i.Hints = w.phone.ID, [][]ln.Hop{w.via(0, ln.Policy{BaseFee: math.MaxUint32, FeePPM: math.MaxUint32, ExpiryDelta: math.MaxUint16}).Hops}
			i.Payee[0] ^= 1
		}, onion.UnknownNextTrampoline},
	} {
		require.Equal(t, c.want, w.forge(w.invoice(w.payee, small), c.edit), name)
	}
	require.Empty(t, w.offered())
	require.Zero(t, w.earned())
}

// eclair and LDK confused payments that had one hash.
func TestRelaysWithOneHashEndApart(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Shards: 1}})
	other := w.Open(w.hub, rig.Capacity, rig.Half.Msat(), w.Node("other", rig.Options{}))[0].Far
	w.began = w.held()
	b := w.holdInvoice(small)
	b.paidBy(w.phone.Node)

	for _, rival := range []*rig.Node{other.Node, w.hub} {
		w.failed(b.paidBy(rival), op.Rejected)
		require.Equal(t, op.PaymentPending, b.at(w.phone.Node).Status)
	}
	b.accept()
	require.True(t, w.agree(b))
	other.Owns(rig.Half.Msat())
}

// Electrum failed its payer while parts were open.
func TestThePayerIsNotFailedWhileAPartIsOpen(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	b := w.holdInvoice(large)
	b.paidBy(w.phone.Node)
	w.last[0].Wire.Cut()
	b.cancel()
	w.Advance(time.Hour)
	w.pass(20)
	require.NotEmpty(t, rig.Sent[*lnwire.UpdateFailHTLC](w.out[1].Far.Out), "the payee has refused a part for good")
	require.Equal(t, op.PaymentPending, b.at(w.phone.Node).Status)
	require.False(t, w.agree(b))
	w.failed(b.at(w.phone.Node), op.Rejected)
}

func TestARoutingPeerGetsNoRelay(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{windowed: true})
	w.failed(w.invoice(w.last[1].Node, small).paidBy(w.last[0].Node), op.Unavailable)
	require.Empty(t, w.offered())
}
