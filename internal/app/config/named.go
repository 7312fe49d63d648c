package config

import (
	"cmp"
	"fmt"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/network/named"
)

// maxNamedPeers and maxPeerAddrs bound what the node dials for ever.
const maxNamedPeers, maxPeerAddrs = 2048, 64

// defaultRebalanceFee pays for a splice at about 80 sat/vB.
const defaultRebalanceFee ln.Sat = 20_000

// NamedPeer is one [[named_peer]] table.
type NamedPeer struct {
	ID        string   `toml:"id"`
	Addresses []string `toml:"addresses"`
	// RiskSat is named.DefaultRisk if it is zero.
	RiskSat int64 `toml:"risk_sat"`
	Routing bool  `toml:"routing"`
	// BalanceSat turns rebalancing on. It is off because it spends the wallet's coins. See journal/public-channels.md.
	BalanceSat      int64 `toml:"balance_sat"`
	RebalanceFeeSat int64 `toml:"rebalance_fee_sat"`
}

func (p NamedPeer) risk() ln.Sat { return cmp.Or(ln.Sat(p.RiskSat), named.DefaultRisk) }

// Named returns the table as node.Config takes it.
func (c *Config) Named() named.Peers {
	peers := named.Peers{}
	for _, p := range c.NamedPeers {
		for _, id := range nodeIDs([]string{p.ID}) {
			peers[id] = named.Peer{
				Addrs: p.Addresses, Risk: p.risk(), Routing: p.Routing,
				Balance: ln.Sat(p.BalanceSat), RebalanceFee: cmp.Or(ln.Sat(p.RebalanceFeeSat), defaultRebalanceFee),
			}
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
			within(at+"balance_sat", p.BalanceSat, 0, int64(ln.MaxMoney)),
			expect(p.Routing || p.BalanceSat == 0, at+"balance_sat", "is only for a routing peer"),
			within(at+"rebalance_fee_sat", p.RebalanceFeeSat, 0, int64(ln.MaxMoney)),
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
