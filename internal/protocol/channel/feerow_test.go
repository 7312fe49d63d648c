package channel_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// The rig compares each saved channel with what a restart would find.
func TestACutAllowanceIsStoredInARowOfItsOwnUntilTheSlowStateChanges(t *testing.T) {
	t.Parallel()
	w, ends := calmPhones(t, "phone")
	ours := ends[0]
	apart := func() (n int) {
		for _, key := range ours.Shard().Keys(keyspace.Channels) {
			if len(key) == 10 && strings.HasSuffix(key, "e") {
				n++
			}
		}
		return n
	}
	moveMarket(w, 30)
	rig.Last[*lnwire.Allowance](ours.Out)
	require.Equal(t, 1, apart())
	ours.Shard().Crash()
	ours.Wire.Reconnect()
	w.Run()
	ours.Far.Pay(ours, 8_000_000).Succeeds()

	ours.Out.Hold()
	ours.Call(&op.Close{Channel: ours.Alias})
	w.Run()
	require.Zero(t, apart())
}
