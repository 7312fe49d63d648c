package replica_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
)

// grownCluster backs up the founders, and adds a machine. Their hosts remember it.
func grownCluster(t *testing.T) (c *cluster, backups []string) {
	memory := t.TempDir()
	c = newCluster(t, 3, 1, func(cfg *replica.Config) { cfg.Memory = func() (string, error) { return memory, nil } })
	backups = c.backUpFounders()
	c.even(c.add(0))
	c.fill(3, 1, 2)
	for m := range backups {
		word, err := c.configs[m].LastWordPath()
		require.NoError(t, err)
		eventually(t, "its host has noted the fourth", func() bool { text, _ := os.ReadFile(word + ".machines"); return string(text) == "4" })
	}
	return c, backups
}

func (c *cluster) waitsForTheAdded(m int) {
	eventually(c.t, "it waits for the machine that it has forgotten", func() bool {
		all := c.hosts[m].Status()
		return len(all) == 1 && strings.Contains(all[0].Reason, "second hub")
	})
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
			for m, backup := range backups {
				if c.configs[m].Dir = backup; from == "init" {
					c.wipe(m)
					require.NoError(t, replica.Format(c.configs[m]))
				}
			}
			startAll := func(then func(m int)) {
				for m := range backups {
					c.start(m)
				}
				for m := range backups {
					then(m)
				}
			}
			stopAll := func() {
				for m := range backups {
					c.stop(m)
				}
			}
			startAll(c.waitsForTheAdded)
			stopAll()
			startAll(c.waitsForTheAdded)

			// The fourth is lost for good.
			require.True(t, c.hosts[0].Override(shard(0)))
			for m := range backups {
				c.settled(m)
			}
			c.fill(0, 2, 3)
			for m := range backups {
				word, err := c.configs[m].LastWordPath()
				require.NoError(t, err)
				eventually(t, "its host has forgotten it", func() bool { text, _ := os.ReadFile(word + ".machines"); return string(text) == "0" })
			}
			stopAll()
			startAll(func(m int) { c.settled(m) })
		})
	}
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
