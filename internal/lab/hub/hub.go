// Package hub is the process of one hub machine: the node's own code on a real disk and real
// sockets, with the operator's calls passed through.
package hub

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/headroom"
	"harborlane.example/spliced/internal/lab/disk"
	"harborlane.example/spliced/internal/lab/listings"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/wan"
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
	// Format is set at the machine's first start only.
	Format bool
	Self   int
	// MeshAddrs and PeerAddrs hold every machine's addresses.
	MeshAddrs, PeerAddrs []string
	Shards, Workers      int
	Policy               ln.Policy
	Chain                miner.Access
}

// Conditions is what is wrong with a machine that runs.
type Conditions struct {
	// Flush is the least time that a flush takes.
	Flush time.Duration
	// Partitioned cuts it off from the other machines, and Shut keeps new peers waiting.
	Partitioned, Shut bool
}

// Sight is a machine as it is now, and its events since it was last looked at.
type Sight struct {
	record.Watched
	Heap headroom.Heap
	// Settler says that it leads the control group, which drives settlements.
	Settler bool
}

// Reading names channels by the hub's aliases.
type Reading struct {
	Clock    record.Clock
	Channels []ln.ShortID
}

// machine is the hardware under the node.
type machine struct {
	dir        string
	disk       *disk.Disk
	mesh, door wan.Gate
	watcher    record.Watcher
	// host is nil until the node has started.
	host atomic.Pointer[replica.Host]
}

// The process's methods. Those that take a request of package op are the node's.
const (
	// Mount takes over the data directory. The next four methods work from then on.
	Mount proc.Method[string, proc.None] = "mount"
	// Set replaces the conditions.
	Set proc.Method[Conditions, proc.None] = "set"
	// Snapshot answers with what is durable. Cut also lets no flush complete from then on.
	Snapshot proc.Method[proc.None, disk.Image] = "snapshot"
	Cut      proc.Method[proc.None, disk.Image] = "cut"
	// Watch looks at the machine. Its events wait until the clock has been set.
	Watch proc.Method[record.Clock, Sight] = "watch"

	// Start starts the node.
	Start proc.Method[Config, proc.None] = "start"
	// Ready waits until every group has a leader, and answers with the node's id.
	Ready proc.Method[proc.None, ln.NodeID] = "ready"
	// Behind answers why one of this machine's replicas takes no part in its group, or with "".
	Behind proc.Method[proc.None, string] = "behind"
	// Override is the operator's order to go on without the machines that do not answer.
	Override proc.Method[proc.None, int] = "override"
	// ServeAPI starts the API and the status page.
	ServeAPI proc.Method[proc.None, listings.Access] = "serve API"
	// Snapshots reads the hub's ends of some channels.
	Snapshots proc.Method[Reading, []record.Snapshot] = "snapshots"

	NewAddress      proc.Method[*op.NewAddress, *op.Address]          = "new address"
	GetWallet       proc.Method[*op.GetWallet, *op.Wallet]            = "get wallet"
	Open            proc.Method[*op.Open, *op.Opened]                 = "open"
	CloseChannel    proc.Method[*op.Close, *op.Channel]               = "close channel"
	ListChannels    proc.Method[*op.ListChannels, []op.Channel]       = "list channels"
	Settle          proc.Method[*op.Settle, *op.Settlements]          = "settle"
	BumpSettlement  proc.Method[*op.BumpSettlement, *op.Settlement]   = "bump settlement"
	ListSettlements proc.Method[*op.ListSettlements, *op.Settlements] = "list settlements"
)

// Register sets up the process.
func Register(s *proc.Server) {
	m := new(machine)
	Mount.Handle(s, func(_ context.Context, dir string) (_ proc.None, err error) {
		m.dir = dir
		m.disk, err = disk.Mount(dir)
		return proc.None{}, err
	})
	Set.Handle(s, func(_ context.Context, c Conditions) (proc.None, error) {
		m.disk.Slow(c.Flush)
		m.mesh.Set(c.Partitioned)
		m.door.Set(c.Shut)
		return proc.None{}, nil
	})
	Snapshot.Handle(s, func(context.Context, proc.None) (disk.Image, error) { return m.disk.Snapshot() })
	Cut.Handle(s, func(context.Context, proc.None) (disk.Image, error) { return m.disk.Cut() })
	Watch.Handle(s, m.watch)
	Start.Handle(s, func(ctx context.Context, cfg Config) (proc.None, error) {
		m.watcher.Machine = cfg.Self
		n, host, err := m.start(ctx, cfg)
		if err != nil {
			return proc.None{}, err
		}
		Ready.Handle(s, func(ctx context.Context, _ proc.None) (ln.NodeID, error) { return n.ID(), n.Ready(ctx) })
		Behind.Handle(s, func(context.Context, proc.None) (string, error) { return behind(host), nil })
		Override.Handle(s, func(context.Context, proc.None) (int, error) { return n.OverrideRestart(), nil })
		ServeAPI.Handle(s, func(context.Context, proc.None) (listings.Access, error) { return listings.Serve(n) })
		NewAddress.Handle(s, n.NewAddress)
		GetWallet.Handle(s, n.GetWallet)
		Open.Handle(s, n.Open)
		CloseChannel.Handle(s, n.CloseChannel)
		ListChannels.Handle(s, n.ListChannels)
		Snapshots.Handle(s, func(ctx context.Context, r Reading) ([]record.Snapshot, error) {
			return r.Clock.Snapshots(len(r.Channels), true, func(i int) (*op.Commitments, error) {
				return n.ReadCommitments(ctx, &op.ReadCommitments{Channel: r.Channels[i]})
			})
		})
		Settle.Handle(s, n.Settle)
		BumpSettlement.Handle(s, n.BumpSettlement)
		ListSettlements.Handle(s, n.ListSettlements)
		m.host.Store(host)
		return proc.None{}, nil
	})
}

func (m *machine) watch(_ context.Context, c record.Clock) (Sight, error) {
	sight := Sight{Heap: headroom.Read()}
	if !c.Zero.IsZero() {
		sight.Watched = m.watcher.Take(c)
	}
	if host := m.host.Load(); host != nil {
		leader, ok := host.Leader(replica.GroupID{Index: group.Control})
		sight.Settler = ok && leader == host.Self()
	}
	return sight, nil
}

func behind(host *replica.Host) string {
	for _, g := range host.Status() {
		if g.Role == "waiting" || g.Role == "copying" {
			return fmt.Sprintf("group %d is %s: %s", g.ID.Index, g.Role, g.Reason)
		}
	}
	return ""
}

func (m *machine) start(ctx context.Context, cfg Config) (*node.Node, *replica.Host, error) {
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	source, err := cfg.Chain.Dial(ctx, 0)
	if err != nil {
		return nil, nil, err
	}
	replicas := replica.Config{Dir: m.dir, FS: m.disk, Self: cfg.Self, Workers: cfg.Workers, Dial: m.mesh.Dial, Log: log}
	if len(cfg.MeshAddrs) > 1 {
		listener, err := net.Listen("tcp", proc.ListenAddr(cfg.MeshAddrs[cfg.Self]))
		if err != nil {
			return nil, nil, err
		}
		replicas.Machines, replicas.Secret, replicas.Listener = cfg.MeshAddrs, record.Derive(cfg.Seed, "mesh", 0), m.mesh.Listener(listener)
	}
	host, err := OpenHost(replicas, cfg.Format)
	if err != nil {
		return nil, nil, err
	}
	listener, err := net.Listen("tcp", proc.ListenAddr(cfg.PeerAddrs[cfg.Self]))
	if err != nil {
		return nil, nil, err
	}
	n, err := node.Start(node.Config{
		Seed: record.Derive(cfg.Seed, "hub", 0), Params: &chaincfg.RegressionNetParams, Host: host, Chain: source,
		Shards: cfg.Shards, Coordinator: true, Policy: cfg.Policy, Listener: m.door.Door(listener), PeerAddrs: cfg.PeerAddrs,
		Observer: m.watcher.Observe, Log: log,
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
