package migrate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/migrate"
	"harborlane.example/spliced/internal/contract/op"
)

// The first eight digests are those that release 3576d47a made, and the rest are from 0.4.0. If one changes, a retry of an older request gets a conflict.
func TestRequestDigestsNeverChange(t *testing.T) {
	channels := []op.NewChannel{{Peer: ln.NodeID{2}, Capacity: 3}, {Peer: ln.NodeID{3}, Capacity: 4, Push: 5, ZeroConf: true}}
	for digest, request := range map[string]any{
		"de0304e414e892de": &op.Open{Key: "k", Channels: channels, FeeRate: 6},
		"30da53d47c2e4475": &op.RequestSplice{Key: "k", Channel: 1, Amount: -2},
		"92c23f391d358a45": &op.RequestSplice{Key: "k", Channel: 1, Amount: 2, Script: []byte{3}, FeeLimit: 4, FeeRate: 5, All: true, Inbound: 6},
		"5bf3a4eece1eb052": &op.Settle{Key: "k", FeeRate: 1, FeeBudget: 2},
		"ba6d98e8f521222e": &op.AddInvoice{Hash: ln.Hash{1}, Amount: 2, Description: "tea", ExternalID: "order", Expires: time.Unix(3600, 0)},
		"93ebaf27d1890ff2": &op.Withdraw{Key: "k", Script: []byte{1}, Amount: 2, FeeRate: 3},
		"5904f1659381fbf9": &op.Withdraw{Key: "k", Script: []byte{1}, All: true},
		"7bc92add42075608": &op.Pay{Payee: ln.NodeID{2}, Hash: ln.Hash{1}, Amount: 3},
		"eaa6cbc5c481777d": &op.RequestSplice{Key: "k", Channel: 1, Amount: 2, Mode: "now"},
		"fa516a8ec92b88a6": &op.Open{Key: "k", Channels: []op.NewChannel{{Peer: ln.NodeID{2}, Capacity: 3, Repays: 4}}},
	} {
		assert.Equal(t, digest, fmt.Sprintf("%.8x", migrate.RequestDigest(request)), "%+v", request)
	}
}
