package shard_test

import (
	"testing"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

func TestShortOnionsGoOnlyWhereTheyAreUnderstood(t *testing.T) {
	for name, c := range map[string]struct {
		hub      lnwire.Features
		metadata int
		short    int
	}{
		"our hub":                {short: 1},
		"a standard hub":         {hub: rig.Standard()},
		"a payload that is long": {metadata: 200},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, phones := rig.Star(t, 1, 2, rig.Options{Features: c.hub})
			a, b, preimage := phones[0], phones[1], ln.Preimage{1}
			call := a.Call(&op.Pay{
				Key: "k", Payee: b.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: some, Metadata: make([]byte, c.metadata),
				Hints: [][]ln.Hop{{b.Hint()}}, ShortOnion: true,
			})
			w.Run()
			rig.Equal(w, "status", rig.Answer[op.Payment](w, call).Status, op.PaymentSucceeded)
			b.Owns(half + some)
			for _, lane := range []*rig.Lane{a.Out, b.Far.Out} {
				rig.Equal(w, "short onions", len(rig.Sent[*lnwire.UpdateAddShort](lane)), c.short)
				rig.Equal(w, "long onions", len(rig.Sent[*lnwire.UpdateAddHTLC](lane)), 1-c.short)
			}
		})
	}
}
