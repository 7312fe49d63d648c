package bolt3

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

// everyHTLCScript gives each form of script, with expiries of each length.
func everyHTLCScript(visit func(script []byte, want ShownHTLC)) {
	for _, scheme := range Schemes {
		keys := Keys{Scheme: scheme}
		for _, expiry := range []uint32{0, 16, 200, 900_000, 499_999_999} {
			h := HTLC{Hash: ln.Hash{7}, Expiry: expiry}
			for _, kind := range h.ReceivedKinds() {
				for _, kind.Offered = range []bool{false, true} {
					visit(keys.HTLCScript(kind), ShownHTLC{Scheme: scheme, Offered: kind.Offered, Bonded: !kind.HasSecondStage(), ShortHash: h.ScriptHash()})
				}
			}
		}
	}
}

func TestEveryHTLCScriptIsReadBack(t *testing.T) {
	longest := 0
	everyHTLCScript(func(script []byte, want ShownHTLC) {
		got, ok := ReadHTLCScript(script)
		require.True(t, ok)
		require.Equal(t, want, got)
		longest = max(longest, len(script))
	})
	require.LessOrEqual(t, longest, MaxScript)
}

func FuzzReadHTLCScript(f *testing.F) {
	everyHTLCScript(func(script []byte, _ ShownHTLC) { f.Add(script) })
	f.Fuzz(func(t *testing.T, script []byte) {
		if shown, ok := ReadHTLCScript(script); ok {
			require.Contains(t, string(script), string(shown.ShortHash[:]))
		}
	})
}
