package chain

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestBlockCacheIsBounded(t *testing.T) {
	cache := blockCache{byHash: map[chainhash.Hash]*Block{}}
	for i := range byte(100) {
		cache.add(&Block{Cursor: Cursor{Hash: chainhash.Hash{i}}}, blockCacheBytes/8)
	}
	require.Len(t, cache.byHash, 8)
	require.Contains(t, cache.byHash, chainhash.Hash{92})
	cache.trim(time.Now().Add(2 * blockLife))
	require.Empty(t, cache.byHash)
	require.Zero(t, cache.bytes)
}

func FuzzReplies(f *testing.F) {
	f.Add(`[{"id":1,"result":"00ff"},{"id":0,"result":null,"error":{"code":-5,"message":"\u001b[2J"}}]`)
	f.Add(`[{"id":0,"result":"00"},{"id":0,"result":"00"}]`)
	f.Add(`[{"id":0},{"id":-1}]`)
	f.Fuzz(func(t *testing.T, body string) {
		calls := []*call{newCall(new(chainhash.Hash), "a"), newCall(new(Hex), "b")}
		if matchReplies([]byte(body), calls) == nil && calls[0].err != nil {
			require.NotContains(t, calls[0].err.Error(), "\x1b")
		}
	})
}

func FuzzParseFees(f *testing.F) {
	for _, seed := range []string{"", " estimatefee\r\n", "estimatesmartfee", "1", "2.5", "1e4", "10000.1", "0x1p3", "NaN", "-Inf", "\x1b[2J"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, setting string) {
		source, err := parseFees(setting)
		if err != nil {
			require.NotContains(t, err.Error(), "\x1b")
			return
		}
		require.Contains(t, []string{"", "estimatesmartfee", "estimatefee"}, source.method)
		require.GreaterOrEqual(t, source.initial, ln.MinFeeRate)
		require.LessOrEqual(t, source.initial, ln.SatPerVByte(maxFeeRate))
	})
}
