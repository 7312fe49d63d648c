package migrate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/money/ledger"
)

// lastWrites remembers the last row that was put, and the last key that was deleted.
type lastWrites struct {
	group.Store
	value, deleted []byte
}

func (w *lastWrites) Put(_, value []byte) { w.value = value }
func (w *lastWrites) Delete(key []byte)   { w.deleted = key }

func TestLossesAndOpeningFeesBecomePostings(t *testing.T) {
	at, hash := time.Unix(1_800_000_000, 5).UTC(), ln.Hash{9}
	for table, want := range map[string][]*ledger.Posting{
		"Etl": {ledger.Lost(at, 7, hash, 5000), ledger.Lost(at, 7, hash, -5000)},
		"Eto": {ledger.FeeKept(at, 7, hash, 2000)},
	} {
		for _, posting := range want {
			var w lastWrites
			key := append([]byte(table), make([]byte, 24)...)
			require.NoError(t, postToLedger(&w, key, codec.Marshal(booked6{Channel: 7, HTLC: 3, Hash: hash, Amount: int64(posting.Amount), At: at})))
			require.Equal(t, posting, codec.Stored[ledger.Posting](w.value))
			require.Equal(t, key, w.deleted)
		}
	}
}
