package graph

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/network/route"
)

func TestMachinesShareTheGraphRoundACutLinkAndAfterARestart(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, theirs := &cluster{cut: [2]int{0, 2}}, w.start(as(alice))
		machines := []*Graph{w.start(hub.machine(0)), w.start(hub.machine(1)), w.start(hub.machine(2))}
		w.teach(theirs, w.line(400)...)
		join(machines[0], theirs)
		w.wait(10 * time.Second)
		machines[0].Close()
		machines[0] = w.start(hub.machine(0))
		ours := w.channel(us, alice, 100_000)
		theirs.Announce(ours.Gossip(time.Now())...)
		w.teach(machines[0], ours)
		w.wait(5 * time.Second)
		for i, g := range machines {
			requireSame(w, theirs, g)
			require.True(w, g.Status().Synced)
			require.Equal(w, i == 0, g.Status().Accepted > 0, "nothing is verified twice")
		}
	})
}

func TestMachinesShareRoomAndWhatPaymentsShow(t *testing.T) {
	inWorld(t, func(w *world) {
		hub := &cluster{}
		machines := []*Graph{w.start(hub.machine(0)), w.start(hub.machine(1)), w.start(hub.machine(2))}
		large, small := w.channel(alice, carol, 900_000), w.channel(alice, carol, 10_000)
		w.teach(machines[0], large, small)
		machines[1].Router().SetRoom(alice.ID, []ln.Msat{1e9})
		w.wait(2 * time.Second)
		paths, err := find(machines[2], carol)
		require.NoError(w, err)
		require.Equal(w, large.ID, paths[0].Hops[0].Channel)

		machines[2].Router().Learn(route.Result{Payee: carol.ID, Path: paths[0], Kind: route.NoLiquidity})
		w.wait(time.Second)
		for _, g := range machines {
			paths, err := find(g, carol)
			require.NoError(w, err)
			require.Equal(w, small.ID, paths[0].Hops[0].Channel)
		}

		machines[0].Router().SetRoom(alice.ID, nil) // It leads Alice's shard now.
		w.wait(time.Second)
		for _, g := range machines {
			_, err := find(g, carol)
			require.Error(w, err)
		}
	})
}

func TestASearchWaitsForRoomThatAnotherMachineHasJustReported(t *testing.T) {
	inWorld(t, func(w *world) {
		hub := &cluster{}
		leader, searcher := w.start(hub.machine(0)), w.start(hub.machine(1))
		leader.Router().SetRoom(alice.ID, []ln.Msat{1000})
		w.wait(2 * time.Second)
		leader.Router().SetRoom(alice.ID, []ln.Msat{1e9})
		_, err := find(searcher, alice)
		require.NoError(w, err)
	})
}
