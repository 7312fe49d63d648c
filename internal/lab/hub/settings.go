package hub

import (
	"encoding/hex"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// Config describes a machine.
type Config struct {
	Seed int64
	Dir  config.Dir
	// Format is set at the machine's first start only.
	Format bool
	Self   int
	// Founders is how many of the machines the hub begins with.
	Founders int
	// MeshAddrs and PeerAddrs hold every machine's addresses.
	MeshAddrs, PeerAddrs []string
	// Workers is zero for the default.
	Shards, Workers int
	// LinkKBs, unless it is zero, is the most that it can send to all the other machines, in kB a second.
	LinkKBs int
	Chain   miner.Access
	Layout  workload.Hub
	// MayLag and MayStall put in the way what those conditions need, which costs a run that has neither.
	MayLag, MayStall bool
	// Sell has it open channels for new users.
	Sell bool
	// SkipSetUp is as for a record.Watcher.
	SkipSetUp bool
	Named     []config.NamedPeer
	// Phases has it record a sample of the payments.
	Phases bool
}

// StateDir stands for the state directory of the machine's host. It is on a disk of its own, which no rollback touches.
func (c Config) StateDir() string { return string(c.Dir) + ".state" }

// settings are those of `spliced init --hub`, but for where things are. docs/internals/lab.md lists the overrides.
func (c Config) settings() *config.Config {
	s := config.Default(config.Hub)
	c.Chain.Configure(s)
	s.Shards, s.Peer.Listen = c.Shards, proc.ListenAddr(c.PeerAddrs[c.Self])
	// The timer goes by the time of day, and a schedule must not.
	s.Settlement.Every = config.Never
	s.Liquidity.Sell = c.Sell
	s.NamedPeers = c.Named
	if len(c.MeshAddrs) > 1 {
		s.Cluster.Self, s.Cluster.Replicas = c.Self, c.Layout.Replicas
		for i, mesh := range c.MeshAddrs {
			s.Cluster.Machines = append(s.Cluster.Machines, config.Machine{Mesh: mesh, Peer: c.PeerAddrs[i], Zone: c.zoneOf(i)})
		}
	}
	return s
}

// create makes the directory as `spliced init` or `spliced cluster add` would.
func (c Config) create() error {
	s := c.settings()
	if c.Founders < len(c.MeshAddrs) {
		s.Cluster.Founders, s.Cluster.Machines = c.Founders, s.Cluster.Machines[:max(c.Founders, c.Self+1)]
	}
	if c.Self >= c.Founders {
		return c.Dir.Join(s, c.secrets(), nil)
	}
	return c.Dir.Create(s, c.secrets())
}

func (c Config) secrets() config.Secrets {
	token := record.Derive(c.Seed, "token", 0)
	return config.Secrets{Seed: keys.Seed(record.Derive(c.Seed, "hub", 0)), Token: hex.EncodeToString(token[:])}
}

// NamePeers names a workload's routing peers, and its merchants if it gives them a risk_sat.
func (c *Config) NamePeers(w *workload.Workload, scale float64, routingAddrs map[int]string) {
	for n, end := w.RoutingPeerNumbers(scale); n < end; n++ {
		c.Named = append(c.Named, config.NamedPeer{
			ID: record.NodeID(w.Seed, "peer", n).String(), Addresses: []string{routingAddrs[n]}, RiskSat: w.RoutingPeers.RiskSat, Routing: true,
		})
	}
	for n, end := w.MerchantNumbers(scale); n < end && w.Merchants.RiskSat > 0; n++ {
		c.Named = append(c.Named, config.NamedPeer{ID: record.NodeID(w.Seed, "peer", n).String(), RiskSat: w.Merchants.RiskSat})
	}
}
