package node

import (
	"context"
	"time"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/messenger"
)

// startMessenger comes before the first link, and after the graph.
func (n *Node) startMessenger() {
	cfg := messenger.Config{
		Key: n.ring.NodeKey(), Forwards: n.cfg.Coordinator || n.graph != nil, RoutingPeers: n.cfg.Named.Routing(), Links: links{n}, PeerOf: n.peerOfAlias,
		Panicked: n.cfg.Host.Panicked(), Log: n.cfg.Log,
	}
	if n.cfg.Coordinator {
		cfg.Post = n.postMessage
	} else {
		cfg.Answer = n.answerOffer
	}
	if n.graph != nil {
		cfg.Graph, cfg.Visitor = n.graph.Router(), links{n}
	}
	if n.clustered {
		cfg.Cluster = &messenger.Cluster{
			Self: n.cfg.Host.Self(), MachineOf: door{n}.leaderOf, Side: n.cfg.Host.Side(mesh.OnionMessages),
			NamesSenders: func() bool { return format.Has(format.MessageSenders) },
		}
	}
	n.messenger = messenger.Start(cfg)
	n.issuers = n.messenger
}

// links stands for the peer.Manager, which is made after the Messenger that it feeds.
type links struct{ *Node }

func (l links) SendOnionMessage(to ln.NodeID, m lnwire.Message) bool {
	return l.peers.SendOnionMessage(to, m)
}
func (l links) InitOf(id ln.NodeID) *lnwire.Init { return l.peers.InitOf(id) }
func (l links) Hubs() []ln.NodeID                { return l.peers.Hubs() }
func (l links) CanVisit(id ln.NodeID) bool       { return len(l.announcedAddrs(id)) > 0 }

func (l links) Visit(ctx context.Context, to ln.NodeID, lasts time.Duration) error {
	return l.peers.Visit(ctx, to, l.announcedAddrs(to), l.mayDial, lasts)
}

func (n *Node) peerOfAlias(ctx context.Context, alias ln.ShortID) (ln.NodeID, bool) {
	if !alias.IsAlias() {
		return ln.NodeID{}, false
	}
	channels, err := n.ListChannels(ctx, &op.ListChannels{Alias: alias, Live: true})
	if err != nil || len(channels) == 0 {
		return ln.NodeID{}, false
	}
	return channels[0].Peer, true
}

// OnionMessages counts those that peers have sent this machine.
func (n *Node) OnionMessages() messenger.Counts { return n.messenger.Counts() }
