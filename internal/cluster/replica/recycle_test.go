package replica_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
)

// recyclingCluster has machines whose disks can lose their power.
func recyclingCluster(t *testing.T) *cluster {
	return newCluster(t, 3, 2, func(cfg *replica.Config) {
		smallLog(cfg)
		cfg.FS = vfs.NewCrashableMem()
	})
}

// fillUntilRecycled adds keys until every machine's last segment lies over an old one, and returns how many there are.
func (c *cluster) fillUntilRecycled(t *testing.T, keys int) int {
	type segment struct{ path, content string }
	var seen [3]segment
	for limit := keys + 3000; keys < limit; {
		c.fill(0, keys, keys+5)
		keys += 5
		recycling := 0
		for m, cfg := range c.configs {
			var last segment
			for path, content := range files(t, asKilled(cfg.FS.(*vfs.MemFS)), cfg.FS.PathJoin(cfg.Dir, "log")) {
				if strings.HasSuffix(path, ".log") && path > last.path {
					last = segment{path, content}
				}
			}
			// It has changed without growing.
			if before := seen[m]; last != before && last.path == before.path && len(last.content) == len(before.content) {
				recycling++
			}
			seen[m] = last
		}
		if recycling == len(seen) {
			return keys
		}
	}
	t.Fatal("no log is recycled")
	return 0
}

func TestAllMachinesLosePowerOnRecycledLogs(t *testing.T) {
	t.Parallel()
	c, random, keys := recyclingCluster(t), rand.New(rand.NewPCG(1, 1)), 0
	for range 3 {
		keys = c.fillUntilRecycled(t, keys)
		var left [3]vfs.FS
		for m := range left {
			left[m] = c.configs[m].FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		}
		for m := range left {
			c.stop(m)
		}
		for m := range left {
			c.configs[m].FS = left[m]
			c.start(m)
		}
		c.check(0, keys)
	}
}

func TestAMachineThatLostRecycledFilesRefusesOrCatchesUp(t *testing.T) {
	t.Parallel()
	c := recyclingCluster(t)
	c.fillUntilRecycled(t, 0)
	cfg, outcomes := &c.configs[0], map[bool]int{}
	whole := asKilled(cfg.FS.(*vfs.MemFS))
	c.stop(0)
	committed := c.settled(1)
	for name, damage := range damages(t, whole, cfg.FS.PathJoin(cfg.Dir, "log")) {
		cfg.FS = asKilled(whole)
		damage(cfg.FS)
		err := c.tryStart(0)
		outcomes[err == nil]++
		if err != nil {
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
