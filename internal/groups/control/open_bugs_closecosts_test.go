package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
)

func TestOpenBugAMoveCountsAChannelsCloseAgain(t *testing.T) {
	const needed ln.Sat = 4_000_000
	keeps := func(moved bool) ln.Sat {
		w := rig.New(t, 1)
		hub := w.Node("hub", rig.Options{Hub: true, Shards: 2, AnchorReserve: 2_000_000, Named: rig.Routing("a", "b")})
		w.Fund([]*rig.Node{hub}, 20_000_000, 20_000_000)
		var peers []*rig.Node
		for _, name := range []string{"a", "b"} {
			peer := w.Node(name, rig.Options{Hub: true, Named: rig.Routing("hub")})
			w.Open(hub, 5_000_000, 0, peer)
			peers = append(peers, peer)
		}
		w.Mine(3)
		if moved {
			hub.Move(hub.SlotsOf(peers[0]))
		}
		w.Mine(3)
		return leftAfterWithdrawingAll(w, hub)
	}
	require.Equal(t, needed, keeps(false))
	kept := keeps(true)
	require.GreaterOrEqual(t, kept, needed)
	openbugs.Expect(t, "auction-7", kept == needed, "a move between shards leaves the reserve for closes as it was", kept)
}
