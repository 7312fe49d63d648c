package payer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestATrampolineGetsALocalOnionOnlyIfItTakesOneAndTheHintsFit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hub   lnwire.Features
		hints int
		short int
	}{
		"it takes one":   {hub: lnwire.Offered(), short: 1},
		"too many hints": {hub: lnwire.Offered(), hints: 4},
		"an older hub":   {hub: lnwire.Offered().Without(lnwire.LocalRelays)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, setup{hub: rig.Options{Features: c.hub}})
			b := w.invoice(w.payee, 1_000_000)
			b.LocalRelay = true
			for i := range c.hints {
				b.Hints = append(b.Hints, []ln.Hop{w.last[i%len(w.last)].Far.Hint()})
			}
			b.paidBy(w.phone.Node)
			require.True(t, w.agree(b))
			require.Len(t, rig.Sent[*lnwire.UpdateAddShort](w.phone.Out), c.short)
			require.Len(t, rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out), 1-c.short)
		})
	}
}

func TestAPayeesRefusalComesBackThroughALocalOnion(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	b := w.invoice(w.payee, 1_000_000)
	b.LocalRelay, b.Secret = true, [32]byte{1}
	b.paidBy(w.phone.Node)
	require.Equal(t, op.Rejected, b.at(w.phone.Node).Failure.Code)
	require.Len(t, rig.Sent[*lnwire.UpdateAddShort](w.phone.Out), 1)
}

func TestALocalOnionWithAWrongLengthIsFailed(t *testing.T) {
	t.Parallel()
	for _, length := range []byte{0, 1, 249, 255} {
		w := newNetwork(t, setup{})
		rig.Replace(w.phone.Out, func(m *lnwire.UpdateAddShort) []lnwire.Message {
			m.Onion[17] = length
			return []lnwire.Message{m}
		})
		b := w.invoice(w.payee, 1_000_000)
		b.LocalRelay = true
		b.paidBy(w.phone.Node)
		require.False(t, w.agree(b))
	}
}
