package replica_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func (c *cluster) backUpFounders() (backups []string) {
	c.fill(0, 0, 1)
	c.allSettled()
	backups = []string{c.t.TempDir(), c.t.TempDir(), c.t.TempDir()}
	for m, backup := range backups {
		c.stop(m)
		require.NoError(c.t, os.CopyFS(backup, os.DirFS(c.configs[m].Dir)))
		c.start(m)
		c.allSettled()
	}
	return backups
}

// replaceFounders backs up the three, has three added machines take their place, and stores a key that the backups lack.
func (c *cluster) replaceFounders() (backups []string) {
	backups = c.backUpFounders()
	for range 3 {
		c.add(1)
	}
	for m := range backups {
		require.NoError(c.t, c.hosts[2].DrainMember(c.t.Context(), m))
	}
	c.even(5)
	c.fill(3, 1, 2)
	return backups
}

// marked gives the machines a state directory, and no memory: each start is as one after a reboot.
func marked(t *testing.T) func(*replica.Config) {
	state := t.TempDir()
	return func(cfg *replica.Config) { cfg.StateDir = state }
}

func (c *cluster) waitsFor(m int, reason string) {
	eventually(c.t, "it waits: "+reason, func() bool {
		all := c.hosts[m].Status()
		return len(all) == 1 && strings.Contains(all[0].Reason, reason)
	})
}

// restoreFounders puts the backups in place, or what init made, and requires the founders to wait at every start.
func (c *cluster) restoreFounders(backups []string, from string) {
	for m, backup := range backups {
		c.configs[m].Dir = backup
		if from == "init" {
			c.wipe(m)
			require.NoError(c.t, replica.Format(c.configs[m]))
		}
	}
	for range 2 {
		c.restartFounders()
		for m := range backups {
			c.waitsFor(m, "second hub")
		}
	}
}

func (c *cluster) restartFounders() {
	for m, h := range c.hosts[:3] {
		if h != nil {
			c.stop(m)
		}
	}
	for m := range 3 {
		c.start(m)
	}
}

// overrideFounders is what the operator does once the other machines are lost for good. It need be done only once.
func (c *cluster) overrideFounders() {
	require.True(c.t, c.hosts[0].Override(shard(0)))
	for m := range 3 {
		c.settled(m)
		eventually(c.t, "it has noted that it caught up", c.hosts[m].OwnsItsDirectory)
	}
	c.restartFounders()
	c.fill(0, 2, 3)
}

func TestDrainedFoundersThatAreRestoredDoNotBecomeASecondHub(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"backups", "init"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, marked(t))
			backups := c.replaceFounders()
			c.restartFounders() // Their own disks still do.
			for m := range backups {
				c.stop(m)
			}
			time.Sleep(20 * time.Second) // twice as long as the others go on dialling them
			c.restoreFounders(backups, from)
			ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second) // twice as long as copies listen for others
			defer cancel()
			_, err := c.hosts[0].Call(ctx, shard(0), &get{Key: number(1)})
			require.ErrorIs(t, err, context.DeadlineExceeded, "no machine answers from the old records")
			require.NotEmpty(t, call(t, c.hosts[3], shard(0), &get{Key: number(1)}))

			for m := range backups {
				c.stop(3 + m)
			}
			c.overrideFounders()
		})
	}
}

// With no state directory, they are as on new hosts.
func TestOpenBugDrainedFoundersThatAreRestoredBecomeASecondHub(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	backups := c.replaceFounders()
	for m := range backups {
		c.stop(m)
	}
	time.Sleep(20 * time.Second) // twice as long as the others go on dialling them
	for m, backup := range backups {
		c.configs[m].Dir = backup
		c.start(m)
	}
	found := call(t, c.hosts[0], shard(0), &get{Key: number(1)})
	openbugs.Expect(t, "heirs-2", len(found) > 0, "no machine answers from the old records")
}

// To a founder it is all the same whether the others are stopped, or have drained it while it was down.
func TestRestoredFoundersWaitForTheMachinesThatTheirHostsRemember(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"backups", "init"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			c, backups := grownCluster(t)
			for m := range c.hosts {
				c.stop(m)
			}
			c.restoreFounders(backups, from)
			c.overrideFounders()
		})
	}
}

// grownCluster backs up the founders, and adds a machine.
func grownCluster(t *testing.T) (c *cluster, backups []string) {
	c = newCluster(t, 3, 1, marked(t))
	backups = c.backUpFounders()
	c.even(c.add(0))
	c.fill(3, 1, 2)
	for m := range backups {
		eventually(t, "it has heard of the fourth", func() bool { return c.hosts[m].ToBeMarked().Machines == 4 })
	}
	return c, backups
}

func TestOneFounderOnADiskFromBeforeAMachineWasAddedCatchesUp(t *testing.T) {
	t.Parallel()
	c, backups := grownCluster(t)
	c.stop(0)
	c.configs[0].Dir = backups[0]
	c.start(0)
	c.settled(0)
	c.check(0, 2)
}

// It may be stopped the moment that the others have its last replica, before it has heard so.
func TestADrainIsRememberedFromItsBeginning(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, marked(t))
	backups := c.backUpFounders()
	_, err := c.hosts[0].AddMember(t.Context(), "never started", "", "")
	require.NoError(t, err)
	require.NoError(t, c.hosts[0].DrainMember(t.Context(), 0))
	eventually(t, "it has heard of its drain", func() bool { return c.hosts[0].ToBeMarked().Drained })
	for m, backup := range backups {
		eventually(t, "it has heard of the fourth", func() bool { return c.hosts[m].ToBeMarked().Machines == 4 })
		c.configs[m].Dir = backup
	}
	c.restartFounders()
	c.waitsFor(0, "this machine was drained")
}
