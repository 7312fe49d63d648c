package interop

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/contract/slot"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// lineCapacity is the size of each public channel of a line. They begin evenly split.
const lineCapacity = 4_000_000

// line is a small Lightning network of public channels:
//
//	west (lnd) - lnd - hub of three machines - cln - east (lnd)
//
// The hub has opened its two channels, to routing peers that its settings name, and a private one to a phone.
type line struct {
	*clitest.World
	machines []*clitest.Machine
	// hub is any machine that is running.
	hub, phone      *clitest.Machine
	info            *pb.GetInfoResponse
	west, lnd, east *lnd
	cln             *cln
	// toLND, toCLN and toPhone are the ids of the hub's channels.
	toLND, toCLN, toPhone string
	// taps has one for each routing peer of a tapped line.
	taps map[foreign]*tap
}

// newLine returns one in which each of the four other nodes knows every channel.
func newLine(t *testing.T) *line {
	l := startLine(t, false)
	l.openAll()
	l.mine(6)
	l.converge()
	return l
}

// startLine returns one whose hub has no channels yet. The far nodes' fundings are in the mempool.
// If it is tapped, the routing peers dial the hub through taps.
func startLine(t *testing.T, tapped bool) *line {
	startLND := lightningDaemon(t, "--gossip.sub-batch-delay=50ms", "--caches.rpc-graph-cache-duration=0")
	startCLN := coreLightning(t, "--dev-fast-gossip")
	t.Parallel()
	l := &line{World: clitest.NewWorld(t), taps: map[foreign]*tap{}}
	l.west, l.lnd, l.cln, l.east = startLND(l.World).(*lnd), startLND(l.World).(*lnd), startCLN(l.World).(*cln), startLND(l.World).(*lnd)
	l.machines = l.InitNode("hub", 3, "--hub", "--listen", clitest.FreeAddrs(3), "--shards", fmt.Sprint(shards), "--settle-every", "never")
	l.hub, l.phone = l.machines[0], l.InitNode("phone", 1)[0]
	for _, m := range l.machines {
		m.Edit("spliced.toml", "sell = false", "sell = true")
		m.Edit("spliced.toml", `alias = ""`, `alias = "the hub"`)
	}
	l.name(l.lnd, tapped)
	l.name(l.cln, tapped)
	clitest.Start(append(l.machines, l.phone)...)
	l.info = clitest.Answer[pb.GetInfoResponse](l.hub, "info")
	for range 8 {
		l.hub.Fund(10_000_000)
	}
	for _, n := range l.others() {
		l.Send(n.address(), 20_000_000)
	}
	l.mine(3)

	for far, near := range map[*lnd]foreign{l.west: l.lnd, l.east: l.cln} {
		_, addr := near.identity()
		l.Until("the far node has opened its channel", func() bool {
			far.connect(idOf(near), addr)
			return far.try(nil, "POST /v1/channels", object{"node_pubkey": far.bytes(idOf(near)), "local_funding_amount": lineCapacity, "push_sat": lineCapacity / 2}) == nil
		})
	}
	l.connect(l.phone)
	l.awaitPeers()
	return l
}

// openAll has the hub open its three channels.
func (l *line) openAll() {
	l.toLND, l.toCLN, l.toPhone = l.open(idOf(l.lnd)), l.open(idOf(l.cln)), l.open(l.phone.ID)
}

func idOf(n foreign) string {
	key, _ := n.identity()
	return noise.NewIdentity(key).Public().String()
}

func (l *line) others() []foreign { return []foreign{l.west, l.lnd, l.cln, l.east} }

// name makes a node a routing peer in the settings of each machine.
func (l *line) name(n foreign, tapped bool) {
	key, addr := n.identity()
	entry := fmt.Sprintf("[[named_peer]]\nid = %q\nrouting = true\n", idOf(n))
	if tapped {
		ring, err := config.Dir(l.hub.Dir).Ring()
		require.NoError(l, err)
		l.taps[n] = newTap(l.T, noise.NewIdentity(ring.NodeKey()), noise.NewIdentity(key))
	} else {
		entry += fmt.Sprintf("addresses = [%q]\n", addr)
	}
	for _, m := range l.machines {
		m.Edit("spliced.toml", "[settlement]", entry+"[settlement]")
	}
}

func (l *line) connect(phone *clitest.Machine) {
	phone.Text("connect", l.hub.ID+"@"+strings.Join(l.info.Addresses, ","))
}

// awaitPeers waits for both routing peers to be connected. Those of a tapped line are told to dial.
func (l *line) awaitPeers() {
	l.Helper()
	for _, n := range []foreign{l.lnd, l.cln} {
		tap := l.taps[n]
		if tap != nil {
			tap.aim(l.info.Addresses[slices.Index(l.machines, l.hub)])
		}
		l.Until("the routing peer is connected", func() bool {
			if tap != nil {
				n.connect(l.hub.ID, tap.addr)
			}
			return slices.ContainsFunc(clitest.Answer[pb.ListPeersResponse](l.hub, "peers").Peers, func(p *pb.Peer) bool { return p.NodeId == idOf(n) && p.Connected })
		})
	}
}

// open has the hub open a channel, up to the broadcast of its funding.
func (l *line) open(peer string) (channel string) {
	opened := clitest.Answer[pb.OpenChannelsResponse](l.hub, "open", peer, sat(lineCapacity), "--push", sat(lineCapacity/2))
	l.Broadcast(opened.Txid)
	return l.hub.Channel(opened.Channels[0]).ChannelId
}

// mine waits for every node at each block, as they would all have it long before the next.
func (l *line) mine(blocks int) {
	l.Helper()
	for range blocks {
		l.Mine(1, l.hub)
		tip := l.Height()
		for _, n := range l.others() {
			l.Until("every node has the tip", func() bool { return n.height() == tip })
		}
	}
}

// killLeaderOf kills the machine that leads a peer's shard, and returns the way to restart it.
func (l *line) killLeaderOf(peer string) (restart func()) {
	leader := func() (machine int) {
		l.Until("the shard has a leader", func() bool {
			cluster := clitest.Answer[pb.GetClusterResponse](l.hub, "cluster", "status")
			g := cluster.Groups[slot.Founding(shards).OwnerOfKey(l.lnd.bytes(peer))]
			machine = int(g.GetLeader())
			return g.Leader != nil && cluster.Machines[machine].Reachable
		})
		return machine
	}
	dead := leader()
	l.machines[dead].Kill()
	l.hub = l.machines[(dead+1)%3]
	l.Until("another machine leads", func() bool { return leader() != dead })
	return func() { clitest.Start(l.machines[dead]) }
}

// lndPolicy is one direction of a channel in lnd's graph.
type lndPolicy struct {
	Disabled bool
	BaseFee  int64  `json:"fee_base_msat,string"`
	FeePPM   uint32 `json:"fee_rate_milli_msat,string"`
}

type lndEdge struct {
	Funding string     `json:"chan_point"`
	Node1   string     `json:"node1_pub"`
	Policy1 *lndPolicy `json:"node1_policy"`
	Policy2 *lndPolicy `json:"node2_policy"`
}

// usable reports whether both directions are known and enabled.
func (e lndEdge) usable() bool {
	return e.Policy1 != nil && e.Policy2 != nil && !e.Policy1.Disabled && !e.Policy2.Disabled
}

// from returns the policy of one of its nodes.
func (e lndEdge) from(node string) *lndPolicy {
	if e.Node1 == node {
		return e.Policy1
	}
	return e.Policy2
}

// edges returns the public channels that it knows, by funding outpoint.
func (l *lnd) edges() map[string]lndEdge {
	var graph struct{ Edges []lndEdge }
	l.call(&graph, "GET /v1/graph", nil)
	all := map[string]lndEdge{}
	for _, e := range graph.Edges {
		all[e.Funding] = e
	}
	return all
}

// converge waits until each lnd knows both directions of every open public channel, on its present funding.
func (l *line) converge() {
	l.Helper()
	var fundings []string
	for _, far := range []*lnd{l.west, l.east} {
		l.Until("the far node's channel is open", func() bool { return len(far.list()) > 0 })
		fundings = append(fundings, far.list()[0].Point)
	}
	for _, c := range channelsOf(l.hub) {
		if c.Routing.GetPublic() && c.Status <= pb.ChannelStatus_CHANNEL_STATUS_OPEN {
			fundings = append(fundings, c.FundingOutpoint)
			l.Until("the hub has announced "+c.Alias, func() bool { return l.hub.Channel(c.Alias).Routing.ShortChannelId != "" })
		}
	}
	for name, n := range map[string]*lnd{"west": l.west, "lnd": l.lnd, "east": l.east} {
		for i, funding := range fundings {
			l.Until(fmt.Sprintf("%s knows channel %d, %s", name, i, funding), func() bool { return n.edges()[funding].usable() })
		}
	}
}

// balance waits until the hub has nothing in flight, and returns its share of all its channels.
func (l *line) balance() (msat int64) {
	l.Helper()
	l.Until("the hub's channels are at rest", func() bool {
		msat = 0
		for _, c := range channelsOf(l.hub) {
			if c.Htlcs > 0 {
				return false
			}
			msat += c.LocalMsat
		}
		return true
	})
	return msat
}

// reconcile requires the hub's export to add up to its balances.
func (l *line) reconcile() {
	l.Helper()
	l.balance()
	books := clitest.Answer[pb.ExportBooksResponse](l.hub, "export").Reconciliation
	require.Zero(l, books.WalletDifferenceMsat)
	require.Zero(l, books.ChannelsDifferenceMsat)
}
