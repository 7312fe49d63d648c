package migrate_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/wal"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/migrate"
	"harborlane.example/spliced/internal/contract/slot"
)

// pinnedNode is the disks that a release left when it was killed with work under way.
type pinnedNode struct {
	disks  []*vfs.MemFS
	shards int
}

func eachPinnedNode(t *testing.T, names []string, test func(*testing.T, pinnedNode)) {
	t.Parallel()
	for format := 4; format <= 6; format++ {
		for _, name := range names {
			t.Run(fmt.Sprint("format", format, "/", name), func(t *testing.T) {
				t.Parallel()
				dir := fmt.Sprint("../../../cmd/spliced/testdata/format", format, "/", name)
				machines, n := []string{dir}, pinnedNode{shards: 1}
				if name == "hub" {
					machines, n.shards = []string{dir + "/machine0", dir + "/machine1", dir + "/machine2"}, 2
				}
				for _, machine := range machines {
					disk := vfs.NewCrashableMem()
					_, err := vfs.Clone(vfs.Default, disk, machine+"/data/records", "records", vfs.CloneSync)
					require.NoError(t, err)
					require.NoError(t, wal.SyncDir(disk, ""))
					n.disks = append(n.disks, disk)
				}
				test(t, n)
			})
		}
	}
}

// cut returns the disks as a power cut would leave them, with some of what was not flushed.
func (n pinnedNode) cut(seed uint64) pinnedNode {
	left := pinnedNode{shards: n.shards}
	for _, disk := range n.disks {
		left.disks = append(left.disks, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(seed%3) * 50, RNG: rand.New(rand.NewPCG(seed, 0))}))
	}
	return left
}

// run starts the node's machines, and returns the rows on which each group's App started. All of its disks
// stand still during beforeWrite.
func (n pinnedNode) run(t *testing.T, wrap func(group.Start) group.Start, beforeWrite func()) map[group.Index]grouptest.Store {
	var mu sync.Mutex
	seen, all := map[group.Index]grouptest.Store{}, make(chan struct{})
	start := wrap(startWitness(func(index group.Index, rows grouptest.Store) {
		mu.Lock()
		defer mu.Unlock()
		if seen[index] == nil {
			seen[index] = rows
			if len(seen) == 1+n.shards {
				close(all)
			}
		}
	}))
	watch := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			beforeWrite()
		}
		return nil
	})
	configs := make([]replica.Config, len(n.disks))
	var addrs []string
	for i, disk := range n.disks {
		configs[i] = replica.Config{Dir: "records", FS: errorfs.Wrap(clonable{disk, &mu}, watch), Self: i, Secret: [32]byte{1}, Workers: 1, CacheBytes: 1 << 20, Log: quiet}
		if len(n.disks) > 1 {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			configs[i].Listener, addrs = listener, append(addrs, listener.Addr().String())
		}
	}
	for _, cfg := range configs {
		cfg.Machines, cfg.StateDir, cfg.StateFS = addrs, "marks", cfg.FS
		host, err := replica.Open(cfg)
		require.NoError(t, err)
		defer func() { require.NoError(t, host.Close()) }()
		for index := range group.Index(1 + n.shards) {
			host.Add(replica.GroupID{Index: index}, start)
		}
	}
	select {
	case <-all:
	case <-time.After(2 * time.Minute):
		t.Fatal("a group never started")
	}
	return seen
}

func (n pinnedNode) oldRows(t *testing.T) map[group.Index]grouptest.Store {
	return n.cut(0).run(t, func(start group.Start) group.Start { return start }, func() {})
}

func TestReleasedRowsAreMigratedThroughACrashAtEveryRecord(t *testing.T) {
	nodes := []string{"hub", "alice", "bob", "carol", "dave", "erin", "frank", "gina", "hana"}
	eachPinnedNode(t, nodes, func(t *testing.T, n pinnedNode) {
		for index, old := range n.oldRows(t) {
			requireResumable(t, old)
			rows := migrated(t, old)
			checkReadable(t, rows)
			for key, value := range old {
				if key[0] == 'H' {
					require.Equal(t, value, rows[key], "penalty history is left alone")
				}
			}
			for key := range rows {
				if owner, ok := keyspace.TableOf([]byte(key)).Owner([]byte(key)); ok {
					dir := slot.NewDirectory(index, slot.Founding(n.shards))
					require.True(t, dir.Owns(owner.Slot(dir)), "%q", key)
				}
			}
		}
	})
}

// A phone's power is cut before every write to its disk. A hub takes seconds to start, so it gets a sample of those.
func TestPowerIsCutDuringAMigration(t *testing.T) {
	const batchBytes, hubCuts = 2048, 6
	migrating := func(start group.Start) group.Start { return migrate.BeforeInBatchesOf(quiet, batchBytes, start) }
	eachPinnedNode(t, []string{"hub", "alice", "frank"}, func(t *testing.T, n pinnedNode) {
		want := n.oldRows(t)
		for index, old := range want {
			want[index] = migrated(t, old)
		}
		var cuts []pinnedNode
		require.Equal(t, want, n.run(t, migrating, func() { cuts = append(cuts, n.cut(uint64(len(cuts)))) }))
		require.Greater(t, len(cuts), 2*hubCuts)
		for i, left := range cuts {
			if len(n.disks) == 1 || (i+1)%(len(cuts)/hubCuts) == 0 {
				require.Equal(t, want, left.run(t, migrating, func() {}), "cut %d of %d", i, len(cuts))
			}
		}
		t.Log(len(cuts), "writes")
	})
}

// clonable keeps CrashClone away from the calls of a MemFS that take its read lock twice, and would deadlock with it.
type clonable struct {
	vfs.FS
	cloning *sync.Mutex
}

func (c clonable) Lock(name string) (io.Closer, error) {
	c.cloning.Lock()
	defer c.cloning.Unlock()
	return c.FS.Lock(name)
}

func (c clonable) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.cloning.Lock()
	defer c.cloning.Unlock()
	return c.FS.ReuseForWrite(from, to, category)
}
