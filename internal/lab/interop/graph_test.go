package interop

import (
	"fmt"
	"maps"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/base/ln"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// publicGraph has each direction's terms and each node's alias, in a form that the three implementations share.
// It has no timestamps, because lnd ignores an update that changes nothing else.
type publicGraph map[string]string

func (g publicGraph) addDirection(channel, from string, capacity, baseFee int64, feePPM, delta uint32, disabled bool) {
	g[channel+" from "+from] = fmt.Sprint(capacity, baseFee, feePPM, delta, disabled)
}

// graphOf leaves out spent channels, which lnd forgets at once.
func graphOf(m *clitest.Machine) publicGraph {
	g := publicGraph{}
	for _, c := range clitest.Answer[pb.ListGraphChannelsResponse](m, "graph", "channels").Channels {
		for _, end := range c.Ends {
			if p := end.Policy; p != nil && c.SpentHeight == 0 {
				g.addDirection(c.ShortChannelId, end.NodeId, c.CapacitySat, p.BaseFeeMsat, p.FeePpm, p.ExpiryDeltaBlocks, end.Disabled)
				g[end.NodeId] = clitest.Answer[pb.GetGraphNodeResponse](m, "graph", "node", end.NodeId).Alias
			}
		}
	}
	return g
}

func (l *lnd) graph() publicGraph {
	type policy struct {
		lndPolicy
		Delta uint32 `json:"time_lock_delta"`
	}
	var answer struct {
		Nodes []struct {
			ID    string `json:"pub_key"`
			Alias string
		}
		Edges []struct {
			ID       uint64  `json:"channel_id,string"`
			Capacity int64   `json:",string"`
			Node1    string  `json:"node1_pub"`
			Node2    string  `json:"node2_pub"`
			Policy1  *policy `json:"node1_policy"`
			Policy2  *policy `json:"node2_policy"`
		}
	}
	l.call(&answer, "GET /v1/graph", nil)
	g, aliases := publicGraph{}, map[string]string{}
	for _, n := range answer.Nodes {
		aliases[n.ID] = n.Alias
	}
	for _, e := range answer.Edges {
		for from, p := range map[string]*policy{e.Node1: e.Policy1, e.Node2: e.Policy2} {
			if p != nil {
				g.addDirection(ln.ShortID(e.ID).String(), from, e.Capacity, p.BaseFee, p.FeePPM, p.Delta, p.Disabled)
				g[from] = aliases[from]
			}
		}
	}
	return g
}

func (c *cln) graph() publicGraph {
	var answer struct {
		Nodes    []struct{ NodeID, Alias string }
		Channels []struct {
			Source   string
			ID       string `json:"short_channel_id"`
			Capacity int64  `json:"amount_msat"`
			BaseFee  int64  `json:"base_fee_millisatoshi"`
			FeePPM   uint32 `json:"fee_per_millionth"`
			Flags    int    `json:"channel_flags"`
			Delay    uint32
		}
	}
	c.call(&answer, "listnodes", object{})
	c.call(&answer, "listchannels", object{})
	g, aliases := publicGraph{}, map[string]string{}
	for _, n := range answer.Nodes {
		aliases[n.NodeID] = n.Alias
	}
	for _, d := range answer.Channels {
		g.addDirection(d.ID, d.Source, d.Capacity/1000, d.BaseFee, d.FeePPM, d.Delay, d.Flags&2 != 0)
		g[d.Source] = aliases[d.Source]
	}
	return g
}

// equalsLNDs waits until a graph is the same as the near lnd's, and has so many channels and nodes.
func (l *line) equalsLNDs(whose string, graph func() publicGraph, channels, nodes int) {
	l.Helper()
	var want, got publicGraph
	defer func() { require.Equal(l, want, got, whose) }()
	l.Until(whose+" graph equals lnd's", func() bool {
		want, got = l.lnd.graph(), graph()
		return len(want) == 2*channels+nodes && maps.Equal(want, got)
	})
}

func (l *line) machinesEqualLND(channels, nodes int) {
	l.Helper()
	for _, m := range l.machines {
		l.equalsLNDs("a machine's", func() publicGraph { return graphOf(m) }, channels, nodes)
		l.Until("it has synced", func() bool { return clitest.Answer[pb.GetGraphResponse](m, "graph", "status").Synced })
	}
}

func TestOurGraphEqualsLNDsAndNewNodesLearnItFromUs(t *testing.T) {
	newLND, newCLN := lightningDaemon(t, "--caches.rpc-graph-cache-duration=0"), coreLightning(t, "--dev-fast-gossip")
	l := newLine(t)
	l.machinesEqualLND(4, 5)
	found := clitest.Answer[pb.GetRouteResponse](l.hub, "graph", "route", idOf(l.east), "1000sat")
	require.Equal(t, idOf(l.cln), found.Paths[0].Hops[0].NodeId)

	// Neither is a routing peer, and each has the hub as its only peer.
	freshLND, freshCLN := newLND(l.World).(*lnd), newCLN(l.World).(*cln)
	l.Until("the new nodes have the tip", func() bool { return freshLND.height() == l.Height() && freshCLN.height() == l.Height() })
	freshLND.connect(l.hub.ID, l.info.Addresses[1])
	freshCLN.connect(l.hub.ID, l.info.Addresses[2])
	l.equalsLNDs("a new lnd's", freshLND.graph, 4, 5)
	l.equalsLNDs("a new Core Lightning's", freshCLN.graph, 4, 5)

	l.hub.Text("close", l.toCLN)
	l.Until("the close is in the mempool", func() bool { return len(l.Mempool()) > 0 })
	l.mine(1)
	l.machinesEqualLND(3, 5)
}

func TestAGraphThatEveryMachineLostReturnsFromEitherImplementation(t *testing.T) {
	l := newLine(t)
	l.machinesEqualLND(4, 5)
	for _, silent := range []foreign{l.cln, l.lnd} {
		var undo []func()
		for _, m := range l.machines {
			m.Kill()
			require.NoError(t, os.RemoveAll(config.Dir(m.Dir).GossipFile()))
			entry := fmt.Sprintf("id = %q\nrouting = ", idOf(silent))
			undo = append(undo, m.Edit("spliced.toml", entry+"true", entry+"false"))
		}
		clitest.Start(l.machines...)
		l.machinesEqualLND(4, 5)
		for _, restore := range undo {
			restore()
		}
	}
}
