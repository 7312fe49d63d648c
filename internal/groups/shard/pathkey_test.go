package shard_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
)

// The onion is one that the hub could forward, so only the path key can make it fail.
func TestAnHTLCInABlindedPathCostsOnlyThatPayment(t *testing.T) {
	for name, failover := range map[string]bool{"on one leader": false, "across a failover": true} {
		t.Run(name, func(t *testing.T) {
			w, hub, phones := rig.Star(t, 1, 2, rig.Options{})
			a, b := phones[0], phones[1]
			pay := func(preimage ln.Preimage) {
				a.Call(&op.Pay{Key: preimage.Hash().String(), Payee: b.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: some, Hints: [][]ln.Hop{{b.Hint()}}})
				w.Run()
			}
			var blinded []byte
			rig.Edit(a.Out, func(m *lnwire.UpdateAddHTLC) {
				if m.HTLC == 0 { // The key is no point of the curve, which must not matter either.
					m.PathKey, blinded = &curve.Point{9}, m.Onion
				}
			})
			if failover {
				a.Out.HoldAt(lnwire.TypeRevokeAndAck)
			}
			pay(ln.Preimage{1})
			if failover {
				hub.Crash()
				w.Heal()
				w.Run()
			}
			failure := rig.Last[*lnwire.UpdateFailMalformedHTLC](a.Far.Out)
			require.Equal(t, onion.InvalidBlinding, onion.Code(failure.Code))
			require.Equal(t, sha256.Sum256(blinded), failure.OnionHash)
			b.Owns(half)

			pay(ln.Preimage{2})
			b.Owns(half + some)
		})
	}
}
