package replica_test

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
)

// asKilled copies a disk with all that has been written to it, flushed or not.
func asKilled(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

// files returns the contents of all under a directory. A folder's name ends in a slash.
func files(t *testing.T, disk vfs.FS, dir string) map[string]string {
	all := map[string]string{}
	names, err := disk.List(dir)
	require.NoError(t, err)
	for _, name := range names {
		path := disk.PathJoin(dir, name)
		info, err := disk.Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			all[path+"/"] = ""
			for inner, content := range files(t, disk, path) {
				all[inner] = content
			}
			continue
		}
		f, err := disk.Open(path)
		require.NoError(t, err)
		content, err := io.ReadAll(f)
		require.NoError(t, err)
		require.NoError(t, f.Close())
		all[path] = string(content)
	}
	return all
}

// damages lists ways to lose part of a directory: each file and folder, and the sets that a cleaner might take.
func damages(t *testing.T, disk vfs.FS, dir string) map[string]func(vfs.FS) {
	held := files(t, disk, dir)
	remove := func(chosen func(path string) bool) func(vfs.FS) {
		return func(disk vfs.FS) {
			for path := range held {
				if chosen(strings.TrimPrefix(path, dir)) {
					require.NoError(t, disk.RemoveAll(strings.TrimSuffix(path, "/")))
				}
			}
		}
	}
	all := map[string]func(vfs.FS){
		"every *.log":         remove(func(path string) bool { return strings.HasSuffix(path, ".log") }),
		"every *.sst":         remove(func(path string) bool { return strings.HasSuffix(path, ".sst") }),
		"all but the label":   remove(func(path string) bool { return path != "/FORMAT" }),
		"every file":          remove(func(path string) bool { return !strings.HasSuffix(path, "/") }),
		"all in both folders": remove(func(path string) bool { return strings.Count(path, "/") == 2 && !strings.HasSuffix(path, "/") }),
		"the label and log":   remove(func(path string) bool { return path == "/FORMAT" || path == "/log/" }),
	}
	for path, content := range held {
		name := strings.TrimPrefix(path, dir)
		all[name+" removed"] = remove(func(other string) bool { return other == name })
		if strings.HasSuffix(name, "/") {
			all[name+" emptied"] = remove(func(other string) bool { return other != name && strings.HasPrefix(other, name) })
			continue
		}
		for how, size := range map[string]int{"emptied": 0, "cut to 32 bytes": 32, "halved": len(content) / 2, "cut by 20 bytes": len(content) - 20} {
			if size < 0 || size >= len(content) {
				continue
			}
			all[name+" "+how] = func(disk vfs.FS) {
				f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = f.Write([]byte(content[:size]))
				require.NoError(t, err)
				require.NoError(t, f.Close())
			}
		}
	}
	return all
}

// caughtUp waits until a machine has every record that any has applied so far.
func (c *cluster) caughtUp(m int) {
	for _, h := range c.hosts {
		for g, theirs := range h.Status() {
			eventually(c.t, "it has caught up", func() bool { return c.hosts[m].Status()[g].Last >= theirs.Applied })
		}
	}
}

// agedDisks returns machine 0's disk at several points of its life, each with how many keys it had confirmed.
func agedDisks(t *testing.T, machines int) (*cluster, map[string]*vfs.MemFS, map[string]int) {
	disk, released := vfs.NewCrashableMem(), make(chan struct{})
	var stalled atomic.Bool
	c := newCluster(t, machines, 2, func(cfg *replica.Config) {
		if smallLog(cfg); cfg.Self == 0 {
			cfg.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if stalled.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
					<-released
				}
				return nil
			}))
		}
	})
	disks, confirmed, keys := map[string]*vfs.MemFS{}, map[string]int{}, 0
	write := func(more int) {
		c.fill(0, keys, keys+more)
		keys += more
		// If the others left it behind, it would need a snapshot, which a stalled store never takes.
		c.caughtUp(0)
	}
	keep := func(age string) { disks[age], confirmed[age] = asKilled(disk), keys }
	logFiles := func() int {
		names, _ := disk.List(disk.PathJoin(c.configs[0].Dir, "log"))
		return len(names)
	}
	write(3)
	c.allSettled()
	keep("killed in its first life")
	c.stop(0)
	keep("stopped after its first life")
	c.start(0)
	c.settled(0)
	eventually(t, "a checkpoint", func() bool { return logFiles() == 2 })
	c.stop(0)
	keep("stopped after a checkpoint")
	stalled.Store(true)
	c.start(0)
	for logFiles() < 8 {
		write(4)
	}
	write(1)
	keep("killed with several segments")
	close(released)
	c.stop(0)
	return c, disks, confirmed
}

func TestNoLossOfFilesIsTakenForNoData(t *testing.T) {
	t.Parallel()
	c, disks, confirmed := agedDisks(t, 1)
	cfg := &c.configs[0]
	// A kill can leave a table that the store has yet to list, and deletes as soon as it is opened.
	unlisted, err := disks["killed in its first life"].Create(cfg.Dir+"/state/000099.sst", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = unlisted.Write([]byte("half a table"))
	require.NoError(t, errors.Join(err, unlisted.Close()))
	refusals := 0
	for age, whole := range disks {
		for name, damage := range damages(t, whole, cfg.Dir) {
			cfg.FS = asKilled(whole)
			damage(cfg.FS)
			before := files(t, cfg.FS, cfg.Dir)
			h, err := replica.Open(*cfg)
			if err == nil {
				for g := range c.groups {
					h.Add(shard(g), startDictionary)
					for n := range confirmed[age] {
						require.NotEmpty(t, call(t, h, shard(g), &get{number(n)}), "%s, %s: it started without key %d", age, name, n)
					}
				}
				require.NoError(t, h.Close())
				continue
			}
			refusals++
			require.ErrorContains(t, err, "spliced init --restore", "%s, %s", age, name)
			after := files(t, cfg.FS, cfg.Dir)
			for path, content := range before {
				if strings.HasSuffix(path, ".sst") || strings.Contains(path, "/log/") {
					require.True(t, after[path] == content, "%s, %s: the refusal changed %s", age, name, path)
				}
			}
			_, err = replica.Open(*cfg)
			require.ErrorContains(t, err, "spliced init --restore", "%s, %s: a second try", age, name)
		}
	}
	require.Greater(t, refusals, 100)
}

func TestAMachineThatLostFilesRefusesOrCatchesUp(t *testing.T) {
	t.Parallel()
	c, disks, _ := agedDisks(t, 3)
	const age = "killed with several segments"
	committed := c.settled(1)
	cfg, outcomes := &c.configs[0], map[bool]int{}
	for name, damage := range damages(t, disks[age], cfg.Dir) {
		cfg.FS = asKilled(disks[age])
		damage(cfg.FS)
		err := c.tryStart(0)
		if outcomes[err == nil]++; err != nil {
			require.ErrorContains(t, err, "empty this one's data directory", name)
			continue
		}
		for _, s := range c.settled(0) {
			require.GreaterOrEqual(t, s.Last, committed[s.ID.Index].Applied, "%s: it joined before it had caught up", name)
		}
		c.stop(0)
	}
	require.Len(t, outcomes, 2)
}

func TestADirectoryThatIsCopiedOverAnEarlierCopyOfItselfOpens(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, smallLog)
	c.fill(0, 0, 10)
	c.stop(0)
	target := c.copyOf(c.configs[0].Dir)
	for round := 1; round < 5; round++ {
		c.start(0)
		c.fill(0, 10*round, 10*round+10)
		require.NoError(t, c.hosts[0].Checkpoint())
		c.stop(0)
	}
	require.NoError(t, fs.WalkDir(os.DirFS(c.configs[0].Dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(c.configs[0].Dir, name))
		return errors.Join(err, os.WriteFile(filepath.Join(target, name), content, 0o600))
	}))
	c.configs[0].Dir = target
	for range 2 {
		c.start(0)
		c.check(0, 50)
		c.stop(0)
	}
}
