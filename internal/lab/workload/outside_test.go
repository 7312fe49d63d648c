package workload

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	island = `
seed = 3
duration_s = 20
phones = {count = 20, capacity_sat = 1_000_000}
merchants = {count = 4, capacity_sat = 1_000_000}
splice = [{at_s = 1, requests = 24}]
newcomers = [{count = 9, at_s = 1, over_s = 3}]
fault = [{at_s = 2, kind = "slow_disk", backlog = 24}]
`
	routingPeers = "routing_peers = {count = 3, channels = 2, capacity_sat = 1_000_000}\n"
)

func flowBetween(from, to Group) string {
	return "[[flow]]\nrate = 10\namount_sat = 5000\nfrom = '" + string(from) + "'\nto = '" + string(to) + "'\n"
}

func TestRoutingPeersTakePartInOutsideFlowsOnly(t *testing.T) {
	schedule := func(file string) *Schedule {
		w, err := Parse([]byte(file))
		require.NoError(t, err)
		s, err := w.Plan(1, 1)
		require.NoError(t, err)
		return s
	}
	without, with := schedule(island+flowBetween(Everyone, Everyone)), schedule(island+routingPeers+flowBetween(Everyone, Everyone))
	require.Equal(t, 6, with.PublicChannels)
	require.Equal(t, without.Channels, with.Channels[:with.PrivateChannels()])
	require.Equal(t, without.Waves, with.Waves)
	require.Equal(t, without.Newcomers, with.Newcomers)
	require.Equal(t, slices.Collect(without.Payments()), slices.Collect(with.Payments()))

	outward := schedule(island + routingPeers + flowBetween(Merchants, Outside))
	for p := range outward.Payments() {
		require.False(t, outward.IsPublic(p.From))
		require.Equal(t, p.Amount != backlogSat, outward.IsPublic(p.To))
	}
}

func TestOutsideFlowsNeedRoutingPeersAndACustomer(t *testing.T) {
	_, err := Parse([]byte(island + flowBetween(Phones, Outside)))
	require.ErrorContains(t, err, "needs a table routing_peers")
	_, err = Parse([]byte(island + routingPeers + flowBetween(Outside, Outside)))
	require.ErrorContains(t, err, "flow[1].to")
}
