package htlcswitch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
)

func TestARefusalStatesOurSignedTerms(t *testing.T) {
	_, hub, a, b := twoPhones(t)
	want := testPolicy
	want.ExpiryDelta += bolt3.ClaimWindow
	b.far.refusal = op.Invalid
	for code, edit := range map[onion.Code]func(*htlc.Incoming, *onion.Payload){
		onion.FeeInsufficient:    func(in *htlc.Incoming, _ *onion.Payload) { in.Amount-- },
		onion.IncorrectExpiry:    func(in *htlc.Incoming, _ *onion.Payload) { in.Expiry-- },
		onion.ExpiryTooSoon:      func(_ *htlc.Incoming, p *onion.Payload) { p.Expiry = 1003 },
		onion.AmountBelowMinimum: unchanged, // which the channel's shard says
	} {
		h := forward(a, b, edit)
		_, f, err := onion.Unwrap(h.secrets, h.to.outcome(h.id).Reason)
		require.NoError(t, err)
		require.Equal(t, code, f.Code)
		require.NotNil(t, f.Update, code)
		require.Equal(t, ln.Hop{Channel: b.far.alias, Policy: want}, ln.Hop{Channel: f.Update.ShortID, Policy: f.Update.Policy})
		require.True(t, curve.Verify(hub.id, f.Update.SigHash(), f.Update.Signature))
	}
}
