package timeline

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestAnOpeningOfFormat8IsMatchedWithThePaymentThatItDelivered(t *testing.T) {
	at, hash := time.Unix(1e9, 0), ln.Hash{1}
	opening := &op.Opening{Channel: 2, Start: op.Start{TxID: chainhash.Hash{2}, Capacity: 1000, Share: 396_000, At: at.Add(time.Hour)}}
	rows := &books.Wallet{
		Shard: new(op.ShardBooks), Openings: []*op.Opening{opening},
		Entries: []ledger.Entry{ledger.Owed(at, 1, hash, -396_000).Entry(), ledger.OfOpening(opening)},
	}
	require.Empty(t, match(rows, nil, new(op.Timeline)).entries(), "the receipt has it")

	stillArriving := &op.Timeline{Amended: []op.Amendment{{Hash: hash, Channel: 1, Change: -396_000}}}
	entries := match(rows, nil, stillArriving).entries()
	require.Len(t, entries, 1, "then the channel was a gift")
	require.EqualValues(t, 396_000, entries[0].Change)
}
