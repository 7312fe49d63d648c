package channel

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

func TestChannelUpdateIsSignedAndDirected(t *testing.T) {
	a, b := keys.NewRing(keys.Seed{1}), keys.NewRing(keys.Seed{2})
	terms := Terms{Policy: ln.Policy{BaseFee: 1000, FeePPM: 100, ExpiryDelta: 80}}
	fromA := ChannelUpdate(curve.NewBatch(), a, chainhash.Hash{}, 1, b.NodeID(), terms, time.Unix(5, 0))
	fromB := ChannelUpdate(curve.NewBatch(), b, chainhash.Hash{}, 1, a.NodeID(), terms, time.Unix(5, 0))
	second := a.NodeID().String() > b.NodeID().String()
	if !curve.Verify(a.NodeID(), fromA.SigHash(), fromA.Signature) ||
		(fromA.ChannelFlags == lnwire.UpdateFromSecondNode) != second || fromA.ChannelFlags == fromB.ChannelFlags {
		t.Fatalf("%+v\n%+v", fromA, fromB)
	}
}
