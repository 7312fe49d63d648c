package node

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/network/graph"
	"harborlane.example/spliced/internal/network/peer"
	"harborlane.example/spliced/internal/network/route"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/sys/socket"
)

var errNoRoutingPeers = op.Errorf(op.Unsupported, "this node keeps no graph, because its settings name no routing peer")

// startGraph starts this machine's graph, if the node has routing peers to learn it from.
func (n *Node) startGraph() {
	cfg := graph.Config{
		Self: n.ID(), Chain: *n.cfg.Params.GenesisHash, RoutingPeers: n.cfg.Named.Routing(), Blocks: n.cfg.Chain,
		Index: n.cfg.ChainIndex, File: n.cfg.GossipFile, Date: n.cfg.Host.Date, Log: n.cfg.Log,
	}
	if len(cfg.RoutingPeers) == 0 {
		return
	}
	if cfg.Index == nil {
		cfg.Index = chain.IndexOver(n.cfg.Chain)
	}
	if n.clustered {
		cfg.Siblings = n.cfg.Host.Side(mesh.Gossip)
	}
	if n.cfg.Params.Net == chaincfg.RegressionNetParams.Net { // Nobody wants to wait a minute for a test network.
		cfg.RelayEvery = time.Second
	}
	n.graph = graph.Start(cfg)
}

func (n *Node) gossiper() peer.Gossiper {
	if n.graph == nil {
		return nil
	}
	return n.graph
}

// withGraph joins the shards to the graph, if there is one.
func (n *Node) withGraph(cfg shard.Config) shard.Config {
	if n.graph != nil {
		cfg.Announce, cfg.SetRoom, cfg.Routes = n.graph.Announce, n.graph.Router().SetRoom, n.graph.Router()
	}
	return cfg
}

// announcedAddrs finds a peer that has moved, or the next node of an onion message.
func (n *Node) announcedAddrs(id ln.NodeID) []string {
	if n.graph == nil {
		return nil
	}
	found, _ := n.graph.Node(id)
	if found.Announcement == nil {
		return nil
	}
	addrs := slices.DeleteFunc(found.Announcement.Addresses.Strings(), func(addr string) bool { return !n.mayDial(addr) })
	return addrs[:min(len(addrs), MaxAddrs)]
}

// mayDial is for an address that a stranger has chosen. Only public IP addresses count, and on regtest only loopback ones.
func (n *Node) mayDial(addr string) bool {
	allowed := socket.IsPublic
	if n.cfg.Params.Net == chaincfg.RegressionNetParams.Net {
		allowed = netip.Addr.IsLoopback
	}
	to, err := netip.ParseAddrPort(addr)
	return err == nil && allowed(to.Addr())
}

// Graph returns this machine's copy of the public graph.
func (n *Node) Graph() (*graph.Graph, error) {
	if n.graph == nil {
		return nil, errNoRoutingPeers
	}
	return n.graph, nil
}

// FindRoute returns the paths that a payment would try first, and changes nothing.
func (n *Node) FindRoute(ctx context.Context, q *route.Query) ([]route.Path, error) {
	g, err := n.Graph()
	err = cmp.Or(n.checkPeer("node_id", q.Payee), checkAmount("amount_msat", q.Amount, 1), checkAmount("fee_limit_msat", q.FeeLimit, 0), checkHints(q.Hints), err)
	if err != nil {
		return nil, err
	}
	type answer struct {
		paths []route.Path
		err   error
	}
	answers := make(chan answer, 1)
	g.Router().Find(q, func(paths []route.Path, err error) { answers <- answer{paths, err} })
	select {
	case a := <-answers:
		if a.err != nil {
			return nil, payer.SearchError(a.err)
		}
		return a.paths, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
