package api

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/control/tokens"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAnOutflowEndsWithItsSpliceOrIfNothingWasBegun(t *testing.T) {
	o, locked := &op.Outflow{Key: "k"}, time.Unix(1e9, 0)
	require.False(t, spliceEnded(o, &op.Splices{Splices: []op.Splice{{Key: "k", Status: op.SpliceQueued}}}))
	require.True(t, spliceEnded(o, &op.Splices{Splices: []op.Splice{{Key: "k", Status: op.SpliceLocked}}, Resizes: []op.Resized{{Key: "k", At: locked}}}))
	require.Equal(t, locked, o.Left)

	o = &op.Outflow{Key: "k"}
	require.True(t, spliceEnded(o, &op.Splices{Resizes: []op.Resized{{Key: "first", Payouts: []op.Payout{{Key: "k"}}, At: locked}}}))
	require.Equal(t, locked, o.Left)

	_, n := startHub(t)
	for _, o := range []op.Outflow{{Key: "k"}, {Hash: ln.Hash{1}}, {Key: "k", Channel: "16000000x1x1"}} {
		require.True(t, outflowReview{n, map[string]*op.Splices{}}.hasEnded(t.Context(), &o))
		require.Zero(t, o.Left)
	}
}

func TestASplicesChargeHasTheIDOfFormat7HoweverItsChannelIsNamed(t *testing.T) {
	former := sha256.Sum256([]byte("shop SpliceOutRequest 10000000 k"))
	for _, channel := range []string{"1x1x1", ln.ChannelID{1}.String()} {
		id, _, err := chargeFor("shop", &pb.SpliceOutRequest{IdempotencyKey: "k", Channel: channel, AmountSat: 10_000})
		require.NoError(t, err)
		require.Equal(t, former[:], id)
	}
}

func TestEndedOutflowsAreForgottenWithNoListing(t *testing.T) {
	_, n := startHub(t)
	payer, err := n.CreateToken(t.Context(), &op.CreateToken{Token: op.Token{Name: "payer", Methods: []string{"Keysend"}, Unlimited: true}})
	require.NoError(t, err)
	record := op.AuditRecord{ID: 1, At: n.AuditDate(), Token: "payer", Method: "Keysend", Charge: []byte{1}}
	_, err = n.BeginCall(t.Context(), &op.BeginCall{Nonce: payer.Nonce, Record: record, Outflow: &op.Outflow{Key: "k"}})
	require.NoError(t, err)
	ticks := make(chan time.Time)
	go keepReviewing(t.Context(), n, ticks)
	leftAfter := func(wait time.Duration) []op.Outflow {
		for range 2 { // The second is taken once the first round is over.
			ticks <- time.Now().Add(wait)
		}
		list, err := n.Outflows(t.Context(), node.Page{Size: 10})
		require.NoError(t, err)
		return list.Items
	}
	require.Len(t, leftAfter(reviewEvery), 1)
	require.Empty(t, leftAfter(2*tokens.Window))
}
