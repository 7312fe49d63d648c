// Package hub is the process of one hub machine: the node's own code on a real disk and real
// sockets, with the operator's calls passed through.
package hub

import (
	"context"
	"log/slog"
	"net"
	"os"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/node"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/replica"
)

// Role names the process.
const Role = "hub"

// Config describes a machine.
type Config struct {
	Seed int64
	Dir  string
	// Format is set at the machine's first start only.
	Format bool
	Self   int
	// MeshAddrs and PeerAddrs hold every machine's addresses.
	MeshAddrs, PeerAddrs []string
	Shards               int
	Policy               ln.Policy
	Chain                miner.Access
}

// The process's methods. Those that take a request of package op are the node's.
const (
	// Start starts the node and answers with its id.
	Start proc.Method[Config, ln.NodeID] = "start"
	// Ready waits until every group has a leader.
	Ready proc.Method[proc.None, proc.None] = "ready"
	// Settler answers whether this machine leads the control group, which drives settlements.
	Settler proc.Method[proc.None, bool] = "settler"
	// Watch answers with the events since the last call.
	Watch proc.Method[record.Clock, record.Watched] = "watch"

	NewAddress      proc.Method[*op.NewAddress, *op.Address]          = "new address"
	GetWallet       proc.Method[*op.GetWallet, *op.Wallet]            = "get wallet"
	Open            proc.Method[*op.Open, *op.Opened]                 = "open"
	ListChannels    proc.Method[*op.ListChannels, []op.Channel]       = "list channels"
	ReadCommitments proc.Method[*op.ReadCommitments, *op.Commitments] = "read commitments"
	Settle          proc.Method[*op.Settle, *op.Settlements]          = "settle"
	BumpSettlement  proc.Method[*op.BumpSettlement, *op.Settlement]   = "bump settlement"
	ListSettlements proc.Method[*op.ListSettlements, *op.Settlements] = "list settlements"
)

// Register sets up the process.
func Register(s *proc.Server) {
	Start.Handle(s, func(ctx context.Context, cfg Config) (ln.NodeID, error) {
		watcher := &record.Watcher{Machine: cfg.Self}
		n, host, err := start(ctx, cfg, watcher.Observe)
		if err != nil {
			return ln.NodeID{}, err
		}
		Ready.Handle(s, func(ctx context.Context, _ proc.None) (proc.None, error) { return proc.None{}, n.Ready(ctx) })
		Watch.Handle(s, func(_ context.Context, c record.Clock) (record.Watched, error) { return watcher.Take(c), nil })
		Settler.Handle(s, func(context.Context, proc.None) (bool, error) {
			machine, ok := host.Leader(replica.GroupID{Index: group.Control})
			return ok && machine == cfg.Self, nil
		})
		NewAddress.Handle(s, n.NewAddress)
		GetWallet.Handle(s, n.GetWallet)
		Open.Handle(s, n.Open)
		ListChannels.Handle(s, n.ListChannels)
		ReadCommitments.Handle(s, n.ReadCommitments)
		Settle.Handle(s, n.Settle)
		BumpSettlement.Handle(s, n.BumpSettlement)
		ListSettlements.Handle(s, n.ListSettlements)
		return n.ID(), nil
	})
}

func start(ctx context.Context, cfg Config, observer op.Observer) (*node.Node, *replica.Host, error) {
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	source, err := cfg.Chain.Dial(ctx)
	if err != nil {
		return nil, nil, err
	}
	// Faults of the disk and of the network between machines wrap FS, Listener and Dial here.
	machine := replica.Config{Dir: cfg.Dir, FS: vfs.Default, Self: cfg.Self, Log: log}
	if len(cfg.MeshAddrs) > 1 {
		machine.Machines, machine.Secret = cfg.MeshAddrs, record.Derive(cfg.Seed, "mesh", 0)
		if machine.Listener, err = net.Listen("tcp", cfg.MeshAddrs[cfg.Self]); err != nil {
			return nil, nil, err
		}
	}
	host, err := OpenHost(machine, cfg.Format)
	if err != nil {
		return nil, nil, err
	}
	listener, err := net.Listen("tcp", cfg.PeerAddrs[cfg.Self])
	if err != nil {
		return nil, nil, err
	}
	n, err := node.Start(node.Config{
		Seed: record.Derive(cfg.Seed, "hub", 0), Params: &chaincfg.RegressionNetParams, Host: host, Chain: source,
		Shards: cfg.Shards, Coordinator: true, Policy: cfg.Policy, Listener: listener, PeerAddrs: cfg.PeerAddrs,
		Observer: observer, Log: log,
	})
	return n, host, err
}

// OpenHost opens a Host for the life of the process, which ends if the Host fails.
func OpenHost(cfg replica.Config, format bool) (*replica.Host, error) {
	if format {
		if err := replica.Format(cfg); err != nil {
			return nil, err
		}
	}
	host, err := replica.Open(cfg)
	if err != nil {
		return nil, err
	}
	go func() {
		<-host.Done()
		cfg.Log.Error("the host has stopped", "err", host.Err())
		os.Exit(1)
	}()
	return host, nil
}
