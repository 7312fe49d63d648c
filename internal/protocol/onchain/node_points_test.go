package onchain_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
)

// A connection can break between any two messages, so the point must not follow the signature.
func TestAKeeperHasEachPointBeforeTheCommitmentThatUsesIt(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{Alone: true}, rig.Options{}, keeper())
	for range 3 {
		w.payee.Far.Hold(w.payee, stake.Msat())
		w.Advance(3 * time.Second)
		w.payee.Hold(w.payee.Far, stake.Msat())
		w.Advance(3 * time.Second)
	}

	var points []curve.Point // from the second commitment on
	for _, m := range rig.Sent[*lnwire.RevokeAndAck](w.payee.Out) {
		points = append(points, m.NextPoint)
	}
	var kept []byte
	signed, sinceBlob := 0, 1
	for _, message := range rig.Sent[lnwire.Message](w.payee.Far.Out) {
		switch m := message.(type) {
		case *lnwire.PeerStorage:
			require.Positive(t, sinceBlob, "a point that can wait has had a blob to itself")
			kept, _ = w.hub.Ring.Unseal(w.payee.ID, m.Blob)
			sinceBlob = 0
		case *lnwire.CommitmentSigned:
			require.True(t, signed == 0 || bytes.Contains(kept, points[signed-1][:]), "commitment %d", signed+1)
			signed, sinceBlob = signed+1, sinceBlob+1
		default:
			sinceBlob++
		}
	}
	require.GreaterOrEqual(t, signed, 6)
}
