package lastword_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/lastword"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

type host struct {
	t            *testing.T
	disk, memory *vfs.MemFS
	names        uint64
}

type finding struct{ wentBack, intact bool }

// diesAtOnce is for a process that gets no further than to open its log.
const diesAtOnce = -1

// run is one process, which flushes some records. Without memory it leaves no word.
func (h *host) run(records int) (found finding) {
	dir, err := store.Claim(h.disk, "/data", store.Label{Machines: 3})
	require.NoError(h.t, err)
	var word *lastword.Word
	log, err := wal.OpenAfter(h.disk, dir.Log, 1<<20, func([]byte) error { return nil }, func(end wal.Position) (err error) {
		if h.memory == nil {
			return lastword.Forgo(dir)
		}
		word, err = lastword.Read(h.memory, "/word", dir, end)
		return err
	})
	require.NoError(h.t, err)
	if word != nil && records != diesAtOnce {
		h.names++
		require.NoError(h.t, word.Begin(log, h.names, func(err error) { h.t.Fatal(err) }))
		found = finding{word.WentBack, word.Intact(0)}
		word.Note(0, true)
	}
	for range records {
		log.Append([][]byte{[]byte("record")}, func() {})
		require.NoError(h.t, log.Flush())
	}
	h.disk = h.snapshot()
	return found
}

func (h *host) snapshot() *vfs.MemFS { return h.disk.CrashClone(vfs.CrashCloneCfg{}) }

// runs makes the log longer than any that one process has, and returns a snapshot.
func (h *host) runs() *vfs.MemFS {
	for range 3 {
		h.run(1)
	}
	return h.snapshot()
}

func TestEveryDiskButTheLastHasGoneBack(t *testing.T) {
	for name, scene := range map[string]func(h *host) (old *vfs.MemFS){
		"after an earlier snapshot": func(h *host) *vfs.MemFS {
			first, second := h.runs(), h.runs()
			h.disk = first
			require.True(h.t, h.run(1).wentBack)
			return second
		},
		"after an earlier snapshot, both from before a reboot": func(h *host) *vfs.MemFS {
			first := h.runs()
			h.memory = vfs.NewMem()
			second := h.runs()
			h.memory = vfs.NewMem()
			require.Zero(h.t, h.run(1))
			h.disk = first
			h.run(1)
			return second
		},
		"after a snapshot from before starts that flushed nothing": func(h *host) *vfs.MemFS {
			first := h.runs()
			for range 3 {
				require.Equal(h.t, finding{intact: true}, h.run(0))
			}
			second := h.snapshot()
			h.disk = first
			h.run(1)
			return second
		},
		"after starts on it that died": func(h *host) *vfs.MemFS {
			old := h.runs()
			h.runs()
			h.disk = old
			for range 5 {
				h.run(diesAtOnce)
			}
			return h.disk
		},
		"after starts on it that died, and found no page": func(h *host) *vfs.MemFS {
			old, memory := h.runs(), h.memory
			h.runs()
			h.disk, h.memory = old, vfs.NewMem()
			for range 5 {
				h.run(diesAtOnce)
			}
			h.memory = memory
			return h.disk
		},
		"after an empty disk": func(h *host) *vfs.MemFS {
			old := h.runs()
			h.disk = vfs.NewCrashableMem()
			require.Zero(h.t, h.run(1), "an empty disk says so itself")
			return old
		},
		"from before an upgrade": func(h *host) *vfs.MemFS {
			h.memory = nil
			old := h.runs()
			h.memory = vfs.NewMem()
			require.Zero(h.t, h.run(1))
			return old
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := &host{t: t, disk: vfs.NewCrashableMem(), memory: vfs.NewMem()}
			h.disk = scene(h)
			require.Equal(t, finding{wentBack: true}, h.run(1))
			require.Equal(t, finding{intact: true}, h.run(1))
		})
	}
}

func TestAStartThatDiesLeavesACurrentDiskIntact(t *testing.T) {
	h := &host{t: t, disk: vfs.NewCrashableMem(), memory: vfs.NewMem()}
	h.runs()
	h.run(diesAtOnce)
	require.Equal(t, finding{intact: true}, h.run(1))
}
