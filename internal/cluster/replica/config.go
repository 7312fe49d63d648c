package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
	"harborlane.example/spliced/internal/sys/socket"
)

// Config describes one machine.
type Config struct {
	Dir string
	// FS defaults to the operating system's.
	FS vfs.FS
	// Machines lists the mesh addresses of three or more machines, in the same order on each of them,
	// and Self is this one's place in it. A node that has one machine leaves both out.
	Self     int
	Machines []string
	// Founders is how many of them the node began with. The default is all. The list need not have
	// those that were added after this one.
	Founders int
	// BeganAlone says that the directory may still be that of a single machine, which is now the first founder.
	BeganAlone bool
	// Replicas is how many each group should have, 3 by default, and Zones has the machines' zones by number.
	// They hold until SetReplicas or SetZones changes them.
	Replicas int
	Zones    []string
	// Secret is shared by the machines, and by nobody else.
	Secret [32]byte
	// Release is the program's version, which the machines report to each other.
	Release string
	// Memory, if set, returns a folder that is only in the host's memory: see package lastword.
	Memory func() (string, error)
	// StateDir is a folder outside Dir for the freshness mark: see package freshness. Without it, none is kept.
	// StateFS, which holds it, defaults to the operating system's.
	StateDir string
	StateFS  vfs.FS
	// MarkKeeper, if set, keeps a copy of the mark on another host. The Host closes it.
	MarkKeeper MarkKeeper
	// FromSeed says that the node was made again from its seed, and so knows that it has lost its records.
	FromSeed bool
	// Unattended says that no operator could answer a start that is refused with [freshness.ErrUndecided].
	Unattended bool
	// ContainPanics is as for a Core. Tests leave it out, so that no panic goes unnoticed.
	ContainPanics bool
	// Listener, which the Host closes, defaults to listening on this machine's address.
	Listener net.Listener
	// Dial defaults to TCP.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Workers is the most goroutines that share a turn. Only as many do as it has work for. The default
	// is one for each core in a cluster. On one machine it is two for every three, up to 16: sockets,
	// the log and the collector need the third.
	Workers int
	// NoReceipts makes a single machine's flush one sync and not three, which saves the lab's peers 4% of their CPU. It is
	// off because such a log cannot tell later damage to its last records from a torn write. Set it only where the
	// directory is never opened again. See journal/cheaper-peers.md.
	NoReceipts bool
	// SegmentBytes is how much log is written between checkpoints, which bounds the memory that waits for them.
	// The default is 256 MiB in a cluster, and 16 MiB on one machine.
	SegmentBytes int64
	// LongSegmentBytes takes its place while the rows that wait take no more than half as much again in memory, and the disk has room. It bounds the time to restart.
	// It is 1 GiB in a cluster that has the default SegmentBytes, and otherwise at least SegmentBytes.
	LongSegmentBytes int64
	// RushSegmentBytes takes the place of that while the machine's cores are full. It is 2 GiB by the same default.
	RushSegmentBytes int64
	// SegmentLife is about how long a machine that writes less goes between checkpoints. The default is 2 minutes.
	SegmentLife time.Duration
	// CacheBytes is the size of the store's cache. The default is 128 MiB in a cluster, and 8 MiB on one machine.
	CacheBytes int64
	// RetainBytes is how much log each group keeps in memory for a machine that is away. Past it,
	// that machine needs a copy of the group's state. The default is 16 MiB. A machine with more than 48
	// replicas shares out what that many would have.
	RetainBytes int
	// ReplaceAfter is how long a machine may be unreachable before its replicas go to others, if there
	// are any to take them. The default is 10 minutes.
	ReplaceAfter time.Duration
	// Ballast has the machine set aside the disk space that it would need to start again. See ballast.go.
	Ballast bool
	// ScrubRest is the time between two passes of the scrubber. The default is 10 s in a cluster, and 10 minutes on one machine.
	ScrubRest time.Duration
	// CompareEvery is how often a machine has one of the groups that it leads compare its replicas. The default is 5 minutes.
	CompareEvery time.Duration
	Log          *slog.Logger
	// Tap may be left out.
	Tap core.Tap
}

// MaxMachines is how many machines a node can have in its life.
const MaxMachines = min(core.MaxMachines, mesh.MaxMachines)

// machines counts the founders.
func (c *Config) machines() int { return cmp.Or(c.Founders, len(c.Machines), 1) }

func (c *Config) clustered() bool { return c.machines() > 1 }

// clusterWorkers is one for the groups that a machine leads, and two for those that it follows.
const clusterWorkers = 3

// cores counts the machine's Cores, each of which has a worker.
func (c *Config) cores() int { return int(c.bySize(clusterWorkers, int64(c.Workers))) }

// processors counts those that the machine's threads can keep busy. It may have more threads than that.
func (c *Config) processors() int { return min(c.Workers, runtime.NumCPU()) }

// bySize picks a default for a cluster's machine or for a single one, which may be a phone.
func (c *Config) bySize(clustered, single int64) int64 {
	if c.clustered() {
		return clustered
	}
	return single
}

func (c *Config) complete() error {
	switch n := max(1, len(c.Machines)); {
	case c.Dir == "":
		return errors.New("no data directory is set")
	case n == 2 || n > MaxMachines:
		return fmt.Errorf("machines: %d are listed, and a node has one, or from 3 to %d", n, MaxMachines)
	case c.Self < 0 || c.Self >= n:
		return fmt.Errorf("machine %d is not among the %d listed, which count from 0", c.Self, n)
	case c.machines() < min(n, core.MinReplicas) || c.machines() > n:
		return fmt.Errorf("%d of the %d machines cannot be the founders", c.Founders, n)
	case c.Replicas > core.MaxReplicas || len(c.Zones) > n:
		return fmt.Errorf("a group has at most %d replicas, and only listed machines have zones", core.MaxReplicas)
	case c.Workers < 0 || c.SegmentBytes < 0 || c.SegmentLife < 0 || c.CacheBytes < 0 || c.RetainBytes < 0 || c.ReplaceAfter < 0:
		return errors.New("workers, sizes and times cannot be negative")
	}
	if c.FS == nil {
		c.FS = wal.System
	}
	if c.Dial == nil {
		c.Dial = socket.DialShallow
	}
	threads := int64(runtime.GOMAXPROCS(0))
	c.Workers = cmp.Or(c.Workers, int(c.bySize(threads, min((2*threads+2)/3, 16))))
	if c.SegmentBytes == 0 {
		c.SegmentBytes, c.LongSegmentBytes, c.RushSegmentBytes = c.bySize(256<<20, 16<<20), c.bySize(1<<30, 0), c.bySize(2<<30, 0)
	}
	c.LongSegmentBytes = max(c.LongSegmentBytes, c.SegmentBytes)
	c.SegmentLife = cmp.Or(c.SegmentLife, 2*time.Minute)
	c.CacheBytes = cmp.Or(c.CacheBytes, c.bySize(128<<20, 8<<20))
	c.RetainBytes = cmp.Or(c.RetainBytes, 16<<20)
	c.ReplaceAfter = cmp.Or(c.ReplaceAfter, 10*time.Minute)
	c.ScrubRest = cmp.Or(c.ScrubRest, time.Duration(c.bySize(int64(10*time.Second), int64(10*time.Minute))))
	c.CompareEvery = cmp.Or(c.CompareEvery, 5*time.Minute)
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	return nil
}

func (c *Config) claim(founder bool) (*store.Directory, error) {
	if err := c.complete(); err != nil {
		return nil, err
	}
	if c.BeganAlone && c.Self == 0 && c.clustered() {
		// A single machine keeps its findings after it has recovered from them. A cluster would take them for new ones.
		if err := store.BecomeFounder(c.FS, c.Dir, c.machines(), freshness.Clear); err != nil {
			return nil, err
		}
	}
	return store.Claim(c.FS, c.Dir, store.Label{Machine: c.Self, Machines: c.machines(), Founder: founder})
}

// ErrFormatted is Format's refusal of a directory that is already in use.
var ErrFormatted = errors.New("the data directory already belongs to a node")

// Format marks an empty directory as one of those that a new node starts from. A machine that is added
// later, or has lost its disk, is not formatted: it is opened empty, and copies from the others.
func Format(cfg Config) error {
	if cfg.Founders > 0 && cfg.Self >= cfg.Founders {
		return fmt.Errorf("machine %d is not one of the %d founders, so it starts from an empty directory", cfg.Self, cfg.Founders)
	}
	dir, err := cfg.claim(true)
	if err != nil {
		return err
	}
	if !dir.Fresh {
		err = fmt.Errorf("%w: %s", ErrFormatted, cfg.Dir)
	} else {
		err = dir.SetFormat(format.State{Current: format.Newest, Agreed: true})
	}
	return errors.Join(err, dir.Close())
}
