package replica_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
)

// falsify restarts a machine with a wrong row that has a right checksum.
func (c *cluster) falsify(m int, value string) {
	require.NoError(c.t, c.hosts[m].Checkpoint())
	c.stop(m)
	db, err := store.Open(vfs.Default, filepath.Join(c.configs[m].Dir, "state"), 1<<20)
	require.NoError(c.t, err)
	g, mark := db.Group(rottenGroup)
	draft := store.NewDraft(g)
	draft.Put(number(rottenKey), []byte(value))
	require.NoError(c.t, g.Apply(draft.Seal()))
	require.NoError(c.t, g.Freeze(mark).Save())
	require.NoError(c.t, db.Sync())
	require.NoError(c.t, db.Close())
	c.start(m)
}

// beginComparing restarts each machine in turn.
func (c *cluster) beginComparing() {
	for m := range c.hosts {
		c.stop(m)
		c.configs[m].CompareEvery = 300 * time.Millisecond
		c.start(m)
		c.allSettled()
	}
}

func TestReplicasAgreeWhileTheirGroupsAreWritten(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, func(cfg *replica.Config) {
		cfg.SegmentBytes, cfg.CompareEvery = 256<<10, 300*time.Millisecond
	})
	n := 0
	eventually(t, "every machine has compared", func() bool {
		c.fill(0, n, n+1)
		n++
		return !slices.ContainsFunc(c.hosts, func(h *replica.Host) bool { return h.Meter().Comparisons.Load() < 4 })
	})
	for _, h := range c.hosts {
		require.Zero(t, h.Meter().Divergences.Load())
	}
}

func TestAReplicaWhoseRowsDifferKeepsThemAndDoesNotLead(t *testing.T) {
	for victim := range 3 { // One of them is the leader.
		t.Run("", func(t *testing.T) {
			t.Parallel()
			c := rottable(t, 3, time.Hour)
			c.beginComparing()
			c.falsify(victim, "wrong")
			eventually(t, "it is outvoted twice, and another leads", func() bool {
				mine := c.hosts[victim].Status()[rottenGroup]
				return mine.Damaged && mine.Role == core.Follower && c.hosts[victim].Meter().Divergences.Load() > 1
			})
			for m, h := range c.hosts {
				require.Equal(t, m == victim, h.Meter().Divergences.Load() > 0, "machine %d", m)
			}
			c.check(victim, rottenKeys)
			require.Zero(t, c.hosts[victim].Meter().Repairs.Load())
			require.Zero(t, c.hosts[victim].Meter().DamageFound.Load(), "nothing will discard it")

			require.NoError(t, c.hosts[victim].Checkpoint())
			c.stop(victim)
			db, err := store.Open(vfs.Default, filepath.Join(c.configs[victim].Dir, "state"), 1<<20)
			require.NoError(t, err)
			defer db.Close()
			g, _ := db.Group(rottenGroup)
			require.Equal(t, "wrong", string(g.Get(number(rottenKey))))
		})
	}
}
