package owngossip_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/owngossip"
	"harborlane.example/spliced/internal/network/graph/graphtest"
)

func TestOnlyTheLostUpdatesOfOnePeerAreForgotten(t *testing.T) {
	var log owngossip.Log
	now, hub := time.Unix(1_900_000_000, 0), graphtest.NewNode(0)
	announce := func(peer graphtest.Node, id ln.ShortID) func(time.Duration) error {
		c, end := graphtest.NewChannel(hub, peer, 1_000_000), 0
		c.ID = id
		if c.Ends[1].ID == hub.ID {
			end = 1
		}
		require.NoError(t, log.Add(hub.ID, now, c.Announcement(), c.Update(end, now, 100)))
		return func(later time.Duration) error { return log.Add(hub.ID, now, c.Update(end, now.Add(later), 200)) }
	}
	peer := graphtest.NewNode(1)
	lost, other := announce(peer, 1), announce(graphtest.NewNode(2), 2)
	from := len(log)
	require.NoError(t, lost(time.Minute))
	require.NoError(t, other(time.Minute))

	log.Forget(from, peer.ID)
	require.NoError(t, lost(time.Second))
	require.Error(t, other(time.Second))

	log.Forget(from, peer.ID)
	require.Error(t, lost(0), "the update from before the loss still counts")
}
