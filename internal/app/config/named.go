package config

import (
	"cmp"
	"fmt"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/risk"
)

// maxNamedPeers and maxPeerAddrs bound what the node dials for ever.
const maxNamedPeers, maxPeerAddrs = 2048, 64

// NamedPeer is one [[named_peer]] table.
type NamedPeer struct {
	ID        string   `toml:"id"`
	Addresses []string `toml:"addresses"`
	// RiskSat is named.DefaultRisk if it is zero.
	RiskSat int64 `toml:"risk_sat"`
	Routing bool  `toml:"routing"`
}

func (p NamedPeer) risk() ln.Sat { return cmp.Or(ln.Sat(p.RiskSat), named.DefaultRisk) }

// Named returns the table as node.Config takes it.
func (c *Config) Named() named.Peers {
	peers := named.Peers{}
	for _, p := range c.NamedPeers {
		for _, id := range nodeIDs([]string{p.ID}) {
			peers[id] = named.Peer{Addrs: p.Addresses, Risk: p.risk(), Routing: p.Routing}
		}
	}
	return peers
}

func (c *Config) checkNamed() error {
	err := expect(len(c.NamedPeers) <= maxNamedPeers, "named_peer", "lists %d, but may have at most %d", len(c.NamedPeers), maxNamedPeers)
	seen := map[ln.NodeID]bool{}
	for i, p := range c.NamedPeers {
		at := fmt.Sprintf("named_peer[%d].", i)
		ids := nodeIDs([]string{p.ID})
		if len(ids) == 0 {
			return cmp.Or(err, fmt.Errorf("%sid: is not a node id", at))
		}
		err = cmp.Or(err,
			expect(!seen[ids[0]], at+"id", "is named twice"),
			within(at+"risk_sat", int64(p.risk()), int64(risk.Default.MaxHeldUp), int64(ln.MaxMoney)),
			expect(!p.Routing || c.Role == Hub, at+"routing", "is only for a hub"),
			expect(len(p.Addresses) <= maxPeerAddrs, at+"addresses", "lists %d, but may have at most %d", len(p.Addresses), maxPeerAddrs),
		)
		for _, addr := range p.Addresses {
			err = cmp.Or(err, checkReachable(at+"addresses", addr))
		}
		seen[ids[0]] = true
	}
	return err
}

// Announcement returns the settings as node.Config takes them.
func (p Peer) Announcement() node.Announce {
	alias, _ := lnwire.NewNodeAlias(p.Alias) // Check reports it
	return node.Announce{Alias: alias, Addrs: p.Announce}
}

func (p Peer) checkAnnouncement() error {
	_, badAlias := lnwire.NewNodeAlias(p.Alias)
	_, badAddr := lnwire.NewNodeAddresses(p.Announce)
	err := cmp.Or(
		expect(badAlias == nil, "peer.alias", "%v", badAlias),
		expect(badAddr == nil, "peer.announce", "%v", badAddr),
		expect(len(p.Announce) <= maxPeerAddrs, "peer.announce", "lists %d, but may have at most %d", len(p.Announce), maxPeerAddrs),
	)
	for _, addr := range p.Announce {
		err = cmp.Or(err, checkReachable("peer.announce", addr))
	}
	return err
}
