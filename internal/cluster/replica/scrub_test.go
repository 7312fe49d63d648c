package replica_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
)

const rottenKeys, rottenKey, rottenGroup = 64, 30, 1

// rottable is a cluster whose rows are all in tables.
func rottable(t *testing.T, machines int, rest time.Duration) *cluster {
	c := newCluster(t, machines, 3, func(cfg *replica.Config) { cfg.ScrubRest, cfg.Replicas, cfg.RetainBytes = rest, machines, 4<<10 })
	for n := range rottenKeys {
		c.writeInStep(n)
	}
	eventually(t, "every replica has applied every row", func() bool {
		return !slices.ContainsFunc(c.hosts, func(h *replica.Host) bool {
			mine := h.Status()[rottenGroup]
			return mine.Leader == core.Nobody || mine.Applied != c.hosts[mine.Leader].Status()[rottenGroup].Last
		})
	})
	for _, h := range c.hosts {
		require.NoError(t, h.Checkpoint())
	}
	c.allSettled()
	return c
}

// writeInStep writes one row to every group, and waits until each replica has it or has met damage. A replica that fell
// behind would be sent a snapshot, which leaves dead rows in its tables, and damage to those is never read.
func (c *cluster) writeInStep(n int) {
	c.fill(0, n, n+1)
	eventually(c.t, "every replica has the row", func() bool {
		return c.damageFound() || !slices.ContainsFunc(c.hosts, func(h *replica.Host) bool {
			return h.Status()[rottenGroup].Last != c.hosts[0].Status()[rottenGroup].Last
		})
	})
}

func (c *cluster) damageFound() bool {
	return slices.ContainsFunc(c.hosts, func(h *replica.Host) bool { return h.Meter().DamageFound.Load() > 0 })
}

// rot flips a bit of one row on one machine. It does so in every copy that the tables hold.
func (c *cluster) rot(m int) {
	tables, err := filepath.Glob(filepath.Join(c.configs[m].Dir, "state", "*.sst"))
	require.NoError(c.t, err)
	copies := 0
	for _, path := range tables {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(c.t, err)
		for ; bytes.Contains(content, payload(rottenGroup, rottenKey)); copies++ {
			at := bytes.Index(content, payload(rottenGroup, rottenKey)) + 100
			content[at] = 1
			_, err = f.WriteAt(content[at:at+1], int64(at))
			require.NoError(c.t, err)
		}
		require.NoError(c.t, f.Close())
	}
	require.Positive(c.t, copies, "no table has the row")
}

func (c *cluster) awaitRepair(m int) {
	eventually(c.t, "the replica is discarded", func() bool { return c.hosts[m].Meter().Repairs.Load() > 0 })
	c.allSettled()
}

// requireStored stops a machine, and reads the group's rows from its own disk.
func (c *cluster) requireStored(m, until int) {
	require.NoError(c.t, c.hosts[m].Checkpoint())
	c.stop(m)
	db, err := store.Open(vfs.Default, filepath.Join(c.configs[m].Dir, "state"), 1<<20)
	require.NoError(c.t, err)
	g, _ := db.Group(rottenGroup)
	for n := range until {
		require.Equal(c.t, payload(rottenGroup, n), g.Get(number(n)), "key %d", n)
	}
	require.NoError(c.t, db.Close())
}

func TestScrubbingRepairsAReplicaWhileItsGroupGoesOn(t *testing.T) {
	for name, s := range map[string]struct{ machines, afterLeader int }{"follower": {3, 1}, "leader": {3, 0}, "follower of four": {4, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := rottable(t, s.machines, 10*time.Millisecond)
			victim := (c.settled(0)[rottenGroup].Leader + s.afterLeader) % s.machines
			c.rot(victim)
			written := rottenKeys
			for ; written < 2*rottenKeys && !c.damageFound(); written++ {
				c.writeInStep(written)
			}
			eventually(t, "the scrubber finds the damage", c.damageFound)
			var load sync.WaitGroup
			load.Go(func() { c.fill(victim, written, 400) })
			c.awaitRepair(victim)
			load.Wait()
			require.EqualValues(t, 1, c.hosts[victim].Meter().Repairs.Load(), "the other groups keep their replicas")
			c.check(victim, 400)

			c.stop(victim)
			c.start(victim)
			c.allSettled()
			c.requireStored(victim, 400)
		})
	}
}

func TestAnHeirThatReadsDamageGivesWayAndKeepsItsVote(t *testing.T) {
	t.Parallel()
	for afterLeader := 1; afterLeader <= 2; afterLeader++ {
		c := rottable(t, 3, time.Hour)
		leader := c.settled(0)[rottenGroup].Leader
		victim, sound := (leader+afterLeader)%3, (leader+3-afterLeader)%3
		status := func() replica.GroupStatus { return c.hosts[victim].Status()[rottenGroup] }
		c.hosts[sound].SetUnfit("the victim must inherit") // If it wins the election, it hands the lead over.
		c.stop(leader)
		eventually(t, "the victim leads", func() bool { return status().Leader == victim })

		c.rot(victim)
		for deadline := time.Now().Add(patience); !status().Damaged; { // The lead may be away for a moment.
			require.True(t, time.Now().Before(deadline), "the victim never reads the row")
			require.Equal(t, payload(rottenGroup, rottenKey), call(t, c.hosts[victim], shard(rottenGroup), &get{number(rottenKey)}))
		}
		eventually(t, "the victim gives way", func() bool { return status().Leader == sound })
		c.hosts[sound].SetUnfit("")
		c.check(victim, rottenKeys)
		c.fill(victim, rottenKeys, 2*rottenKeys)
		require.NoError(t, c.hosts[victim].Err())
		require.Zero(t, c.hosts[victim].Meter().Repairs.Load(), "the group cannot spare the replica")

		c.start(leader)
		c.awaitRepair(victim)
		c.requireStored(victim, 2*rottenKeys)
	}
}

// wideRottable has four machines and groups of three, so that each machine shares some group with only two of the others.
func wideRottable(t *testing.T) *cluster {
	c := newCluster(t, 4, 8, func(cfg *replica.Config) { cfg.ScrubRest, cfg.Replicas = 10*time.Millisecond, 3 })
	c.fill(0, 0, 8)
	c.allSettled()
	for _, h := range c.hosts {
		require.NoError(t, h.Checkpoint())
	}
	return c
}

// rotAll damages the footer of each table of a machine, and so all its groups.
func (c *cluster) rotAll(m int) {
	eventually(c.t, "the damage is found", func() bool {
		tables, _ := filepath.Glob(filepath.Join(c.configs[m].Dir, "state", "*.sst"))
		for _, path := range tables { // A compaction may take one away.
			if f, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
				_, _ = f.Seek(-20, io.SeekEnd)
				_, _ = f.WriteString("rot")
				_ = f.Close()
			}
		}
		return c.hosts[m].Meter().DamageFound.Load() > 0
	})
}

func (c *cluster) emptied(m int) bool {
	return slices.ContainsFunc(c.hosts[m].Status(), func(s replica.GroupStatus) bool { return s.Role == core.Copying || s.Role == core.Waiting })
}

func TestNoReplicaIsEmptiedUntilAllThatShareTheDamageCanBe(t *testing.T) {
	t.Parallel()
	c := wideRottable(t)
	c.stop(3)
	c.fill(0, 8, 16)
	for _, m := range []int{2, 1} {
		c.rotAll(m)
		require.Never(t, func() bool { return c.emptied(m) }, 3*time.Second, 10*time.Millisecond)
		for _, s := range c.hosts[m].Status() {
			require.False(t, s.Role == core.Elsewhere && s.Damaged)
		}
	}
	c.start(3)
	c.awaitRepair(1)
	c.awaitRepair(2)
	c.stop(0)
	c.check(3, 16)
}

func TestARepairThatCannotFinishGivesItsReplicasTheirVotesBack(t *testing.T) {
	t.Parallel()
	c := wideRottable(t)
	c.stop(3)
	c.rotAll(2)
	var attempt sync.WaitGroup
	attempt.Go(func() {
		done, err := c.hosts[2].Repair(8 * time.Second)
		assert.NoError(t, err)
		assert.False(t, done)
	})
	eventually(t, "a replica is emptied", func() bool { return c.emptied(2) })
	attempt.Wait()
	eventually(t, "it has been copied again", func() bool { return !c.emptied(2) })
	require.Zero(t, c.hosts[2].Meter().Repairs.Load())

	c.stop(0)
	require.Equal(t, payload(0, 1), call(t, c.hosts[1], shard(0), &get{number(1)}), "the group of machines 0 to 2 needs the damaged one's vote")
	c.start(0)
	c.start(3)
	c.awaitRepair(2)
	c.check(2, 8)
}

func TestASingleMachineReportsDamageBeforeItNeedsTheRow(t *testing.T) {
	c := newCluster(t, 1, 3, func(cfg *replica.Config) { cfg.ScrubRest = 10 * time.Millisecond })
	h := c.hosts[0]
	c.fill(0, 0, rottenKeys)
	require.NoError(t, h.Checkpoint())
	eventually(t, "the scrubber reads the tables", func() bool { return h.Meter().ScrubbedBytes.Load() > 0 })
	require.False(t, c.damageFound())

	c.rot(0)
	eventually(t, "the scrubber finds the damage", c.damageFound)
	status := h.Status()[rottenGroup]
	require.True(t, status.Damaged)
	require.Contains(t, status.Reason, "close its channels")
	require.Equal(t, payload(rottenGroup, 0), call(t, h, status.ID, &get{number(0)}), "it still serves")
	require.NoError(t, h.Err())
}

// rotFooters damages the footer of each of a stopped machine's tables, and so of those that have its marks.
func (c *cluster) rotFooters(m int) {
	tables, err := filepath.Glob(filepath.Join(c.configs[m].Dir, "state", "*.sst"))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, tables)
	for _, path := range tables {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		content[len(content)-20] ^= 1
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
}

func TestAMachineWhoseMarksAreDamagedCopiesAllIfTheOthersCanGiveIt(t *testing.T) {
	t.Parallel()
	c := rottable(t, 3, time.Hour)
	aside := c.configs[0].Dir + ".damaged"
	c.stop(0)
	c.rotFooters(0)

	c.cut.Store(&c.configs[1].Machines[1])
	require.ErrorContains(t, c.tryStart(0), "empty this one's data directory")
	require.NoDirExists(t, aside, "its disk may be needed")

	c.cut.Store(nil)
	eventually(t, "it starts, as a supervisor would have it try", func() bool { return c.tryStart(0) == nil })
	require.DirExists(t, aside)
	require.EqualValues(t, 1, c.hosts[0].Meter().DamageFound.Load())
	c.allSettled()
	c.requireStored(0, rottenKeys)

	c.rotFooters(0)
	require.ErrorContains(t, c.tryStart(0), "empty this one's data directory", "a second time")
}

func TestADamagedManifestIsReportedBeforeTheNextStart(t *testing.T) {
	c := newCluster(t, 1, 1, func(cfg *replica.Config) { cfg.ScrubRest = 10 * time.Millisecond })
	c.fill(0, 0, rottenKeys)
	require.NoError(t, c.hosts[0].Checkpoint())
	rotManifests(t, c.configs[0].Dir)
	eventually(t, "the scrubber finds the damage", c.damageFound)
	c.check(0, rottenKeys)
}

func rotManifests(t *testing.T, dir string) {
	manifests, err := filepath.Glob(filepath.Join(dir, "state", "MANIFEST-*"))
	require.NoError(t, err)
	for _, path := range manifests {
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = f.WriteAt([]byte("rot"), 12)
		require.NoError(t, err)
		require.NoError(t, f.Close())
	}
}
