package lnwire

import (
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve"
)

func TestARoomKeepsItsMessagesApartAndCarriesNothingOver(t *testing.T) {
	extra := Extension{Extra: []Record{{Type: 99_001, Value: []byte{1}}}}
	var rich, bare []Message
	for i := range byte(7) { // more than there are places for
		on := On{ID: [32]byte{i}}
		rich = append(rich,
			&CommitmentSigned{On: on, HTLCSignatures: []curve.Signature{{i}}, FundingTxID: &chainhash.Hash{i}, Patient: true, Stays: true, Extension: extra},
			&RevokeAndAck{On: on, Secret: curve.Scalar{i}, Extension: extra}, &Ping{PongBytes: 1, Ignored: []byte{i}})
		bare = append(bare, &CommitmentSigned{On: on}, &RevokeAndAck{On: on}, &Ping{})
	}
	var room Room
	for _, sent := range [][]Message{rich, bare, rich} {
		var got []Message
		for _, m := range sent {
			decoded, _, err := room.Decode(Encode(nil, m))
			require.NoError(t, err)
			got = append(got, decoded)
		}
		require.Equal(t, sent, got)
		kept := got[0].(*CommitmentSigned).HTLCSignatures
		room.Clear()
		require.Equal(t, sent[0].(*CommitmentSigned).HTLCSignatures, kept)
		require.NotEqual(t, sent[3], got[3], "it was in the room")
	}
}
