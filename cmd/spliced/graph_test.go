package main

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/machine"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/network/graph"
	"harborlane.example/spliced/internal/network/graph/graphtest"
	"harborlane.example/spliced/internal/network/peer"
	"harborlane.example/spliced/internal/sys/socket"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// publicHub is a hub of three machines with a public channel to one routing peer. That peer runs in the test's own
// process, and knows a row of invented channels that begins at itself.
type publicHub struct {
	*clitest.World
	machines []*clitest.Machine
	peerID   string
	// theirs is the routing peer's graph, and link its end of its connection to the hub.
	theirs   *graph.Graph
	link     atomic.Pointer[sharedStream]
	invented []graphtest.Channel
}

// sharedStream lets a test write to a node's connection.
type sharedStream struct {
	peer.Stream
	mu sync.Mutex
}

func (s *sharedStream) Write(messages [][]byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Stream.Write(messages)
}

func newPublicHub(t *testing.T, channels int) *publicHub {
	h := &publicHub{World: clitest.NewWorld(t)}
	h.machines = h.InitNode("hub", 3, "--hub", "--shards", "4", "--listen", clitest.FreeAddrs(3), "--settle-every", "never")
	hub, addr := h.machines[0], clitest.FreeAddrs(1)
	them := h.InitNode("routing-peer", 1, "--hub", "--shards", "1", "--listen", addr, "--settle-every", "never")[0]
	h.peerID = them.ID
	them.Edit("spliced.toml", "[chain]", fmt.Sprintf("[[named_peer]]\nid = %q\nrouting = true\n[chain]", hub.ID))
	for _, m := range h.machines {
		m.Edit("spliced.toml", "[chain]", fmt.Sprintf("[[named_peer]]\nid = %q\nrouting = true\naddresses = [%q]\n[chain]", them.ID, addr))
		// Measuring the shards' load commits a record in each every 5 s, which would hide whether gossip does.
		m.Edit("spliced.toml", "auto_split = true", "auto_split = false")
	}
	h.invent(h.startPeer(config.Dir(them.Dir)), channels)
	clitest.Start(h.machines...)
	hub.Fund(50_000_000, 50_000_000, 50_000_000)
	h.Mine(3, hub)
	h.Until("the routing peer is connected", func() bool {
		return h.link.Load() != nil && len(clitest.Answer[pb.ListPeersResponse](hub, "peers").Peers) > 0
	})
	h.open(them.ID)
	return h
}

func (h *publicHub) startPeer(dir config.Dir) graphtest.Node {
	settings, err := dir.Config()
	require.NoError(h, err)
	seed, err := dir.Seed()
	require.NoError(h, err)
	cfg, storage := machine.NodeConfig(settings, seed), dir.Replica(settings, seed)
	storage.StateDir, storage.Log = h.StateDir(), slog.New(slog.DiscardHandler)
	cfg.Host, err = replica.Open(storage)
	require.NoError(h, err)
	cfg.Listener, err = socket.Listen(settings.Peer.Listen)
	require.NoError(h, err)
	cfg.Chain, cfg.StandardOnly, cfg.Strangers.NoNamedFees = h.Sim.Source(), true, true
	cfg.Tap = func(_ ln.NodeID, stream peer.Stream) peer.Stream {
		shared := &sharedStream{Stream: stream}
		h.link.Store(shared)
		return shared
	}
	n, err := node.Start(cfg)
	require.NoError(h, err)
	h.Cleanup(func() {
		n.Close()
		cfg.Host.Close()
	})
	h.theirs, err = n.Graph()
	require.NoError(h, err)
	return graphtest.Node{Key: cfg.Ring.NodeKey(), ID: n.ID()}
}

// invent funds a row of channels, and tells the routing peer of them. Their gossip is a day old, so only a query finds it.
func (h *publicHub) invent(last graphtest.Node, channels int) {
	var outputs []*wire.TxOut
	for i := range channels {
		next := graphtest.NewNode(i)
		c := graphtest.NewChannel(last, next, 100_000)
		h.invented, outputs, last = append(h.invented, c), append(outputs, wire.NewTxOut(int64(c.Capacity), c.Script())), next
	}
	fundings, err := h.Sim.Fund(outputs...)
	require.NoError(h, err)
	h.Mine(1)
	block, yesterday := h.Sim.Block(h.Height()), time.Now().Add(-24*time.Hour)
	h.Mine(5)
	for i, o := range fundings {
		h.invented[i].ID = ln.NewShortID(uint32(block.Height), uint32(block.Tx(o.Hash).Index), uint16(o.Index))
		h.theirs.Announce(h.invented[i].Gossip(yesterday)...)
	}
	h.Until("the routing peer has them", func() bool { return h.theirs.Status().Accepted == uint64(4*channels+1) })
}

func (h *publicHub) open(peers ...string) {
	hub, args := h.machines[0], []string{"open", "--push", "5000000sat"}
	for _, id := range peers {
		args = append(args, id, "10000000sat")
	}
	opened := clitest.Answer[pb.OpenChannelsResponse](hub, args...)
	h.Broadcast(opened.Txid)
	h.Mine(6, hub)
	for _, alias := range opened.Channels {
		h.Until("the channel is open", func() bool { return clitest.AtRest(hub.Channel(alias)) })
	}
}

// agree waits until each machine has the routing peer's graph, with both directions of the channel between them.
func (h *publicHub) agree() {
	h.Helper()
	for _, m := range h.machines {
		h.Until("a machine has the routing peer's graph", func() bool {
			ours, theirs := clitest.Answer[pb.ListGraphChannelsResponse](m, "graph", "channels").Channels, h.theirs.Channels(0, nil, 1<<20)
			same := slices.EqualFunc(ours, theirs, func(a *pb.GraphChannel, b graph.Channel) bool {
				return a.FundingOutpoint == b.Funding.String() && slices.EqualFunc(a.Ends, b.Updates[:], func(end *pb.GraphChannelEnd, u *lnwire.ChannelUpdate) bool {
					return u != nil && end.UpdatedAt.GetSeconds() == int64(u.Timestamp) && end.Policy.GetFeePpm() == u.Policy.FeePPM
				})
			})
			return same && len(ours) == len(h.invented)+1 && clitest.Answer[pb.GetGraphResponse](m, "graph", "status").Synced
		})
	}
}

func TestEveryMachineLearnsTheGraphAndGetsItBack(t *testing.T) {
	t.Parallel()
	h := newPublicHub(t, 1100)
	h.agree()
	hub, payee := h.machines[0], graphtest.NewNode(2).ID.String()
	for _, m := range h.machines {
		h.Until("a machine has a route", func() bool { return m.Try("graph", "route", payee, "10000sat").Status == 0 })
		found := clitest.Answer[pb.GetRouteResponse](m, "graph", "route", payee, "10000sat")
		require.EqualValues(t, 3*1000, found.FeeMsat)
		require.Equal(t, h.peerID, found.Paths[0].Hops[0].NodeId)
		require.EqualValues(t, 1101, metric(m, "spliced_graph_channels"))
	}
	require.Regexp(t, `Alias +invented\nChannels +2`, hub.Text("graph", "node", payee))
	require.Contains(t, hub.Text("graph", "channels", payee), "0sat + 100 ppm, 40 blocks")
	require.Equal(t, "no_route", hub.Refusal("graph", "route", payee, "10000sat", "--fee-limit", "2sat").Code)
	require.Equal(t, "invalid", hub.Refusal("graph", "route", payee, "10000sat", "--max-parts", "17").Code)
	require.Equal(t, "not_found", hub.Refusal("graph", "node", graphtest.NewNode(-1).ID.String()).Code)

	// First one machine loses its file, and then all do.
	for _, lost := range [][]*clitest.Machine{h.machines[:1], h.machines} {
		for _, m := range lost {
			m.Kill()
			require.NoError(t, os.RemoveAll(config.Dir(m.Dir).GossipFile()))
		}
		h.theirs.Announce(h.invented[len(lost)].Update(0, time.Now(), 7))
		clitest.Start(lost...)
		h.agree()
		for _, m := range lost {
			h.Until("the file is back", func() bool {
				info, err := os.Stat(config.Dir(m.Dir).GossipFile())
				return err == nil && info.Size() >= int64(h.theirs.Status().MessageBytes)
			})
		}
	}
}

func TestGossipWritesNoRecordAndForgeriesCostNoConnection(t *testing.T) {
	t.Parallel()
	h := newPublicHub(t, 100)
	h.agree()
	hub, link := h.machines[0], h.link.Load()
	records := func() (sum uint64) {
		for _, g := range clitest.Answer[pb.GetClusterResponse](hub, "cluster", "status").Groups {
			sum += g.AppliedIndex
		}
		return sum
	}
	// The opening's last letters, or an election on a busy host, also write records. Gossip that did would do so every time.
	at := time.Now()
	h.Until("news of every channel has passed without a record", func() bool {
		before := records()
		at = at.Add(time.Second)
		for _, c := range h.invented {
			h.theirs.Announce(c.Gossip(at)...)
		}
		h.Until("the routing peer has the news", func() bool {
			return h.theirs.Channels(h.invented[99].ID, nil, 1)[0].Updates[1].Timestamp == uint32(at.Unix())
		})
		h.agree()
		return records() == before
	})

	forged := h.invented[5].Update(0, at.Add(time.Hour), 1)
	forged.Policy.FeePPM++
	require.NoError(t, link.Write(slices.Repeat([][]byte{lnwire.Encode(nil, forged)}, 100_000)))
	hub.Text("keysend", h.peerID, "1000sat")
	h.Until("the peer is muted", func() bool {
		return slices.ContainsFunc(h.machines, func(m *clitest.Machine) bool { return metric(m, "spliced_gossip_muted_peers") == 1 })
	})
	require.Same(t, link, h.link.Load())
	h.agree()
}
