package invoice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

func encodePath(p ln.PaymentPath) []byte {
	c := lnwire.NewWriter(nil)
	layoutPath(c, &p)
	return c.Bytes()
}

var twoHops = ln.PaymentPath{
	Path: ln.BlindedPath{
		Introduction: ln.Waypoint{Node: ln.NodeID{2}}, Key: curve.Point{3},
		Hops: []ln.BlindedHop{{Node: ln.NodeID{2}, Data: []byte("next")}, {Node: ln.NodeID{3}, Data: make([]byte, 300)}},
	},
	Policy: ln.Policy{BaseFee: 1, FeePPM: 2, ExpiryDelta: 3}, MinHTLC: 4, MaxHTLC: 5,
}

func TestABlindedInvoiceNeedsNoSecret(t *testing.T) {
	alone := twoHops
	alone.Path.Hops, alone.MaxHTLC = alone.Path.Hops[:1], 0
	w := writer(appendNumber(nil, 1e9, timeWords))
	w.bytes(tagHash, make([]byte, 32))
	w.bytes(tagDescription, nil)
	w.bytes(tagPath, encodePath(twoHops))
	w.bytes(tagPath, encodePath(alone))
	w.features([]int{featureTLVOnion, featurePaths})
	text, err := sign("lnbc", w, curve.Scalar{1}, curve.Scalar{})
	require.NoError(t, err)

	inv, err := Decode(text)
	require.NoError(t, err)
	alone.MaxHTLC = ln.MaxMoney.Msat()
	require.Equal(t, []ln.PaymentPath{twoHops, alone}, inv.Paths)
}

func FuzzReadPath(f *testing.F) {
	f.Add(encodePath(twoHops))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Invoice
		if first.readPath(data) == nil && len(first.Paths) > 0 {
			require.NoError(t, second.readPath(encodePath(first.Paths[0])))
			require.Equal(t, first.Paths, second.Paths)
		}
	})
}
