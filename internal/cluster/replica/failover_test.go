package replica_test

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
)

func smallLog(cfg *replica.Config) { cfg.SegmentBytes, cfg.RetainBytes = 256<<10, 32<<10 }

func TestAnyMachineReachesAnyGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 5, nil)
	for m := range 5 {
		c.fill(m, m, m+1)
	}
	c.check(4, 5)
	for from := range 5 {
		to := (from + 3) % 5
		c.settled(from)
		eventually(t, "the message arrives", func() bool {
			call(t, c.hosts[0], shard(from), &tell{group.Index(to), put{[]byte("told"), number(from)}})
			return bytes.Equal(number(from), call(t, c.hosts[1], shard(to), &get{[]byte("told")}))
		})
	}
	var elsewhere []replica.GroupID
	for _, s := range c.settled(0) {
		if s.Role == core.Elsewhere {
			elsewhere = append(elsewhere, s.ID)
		}
	}
	require.Equal(t, []replica.GroupID{shard(1), shard(2)}, elsewhere)
}

func TestFailoverAndWholeRestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, smallLog)
	c.fill(0, 0, 50)
	c.allSettled()
	c.stop(0)
	c.fill(1, 50, 100)
	c.stop(1)
	c.stop(2)
	for m := range 3 {
		c.start(m)
	}
	c.check(0, 100)
}

func TestCutOffLeaderAnswersNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	key := []byte("key")
	call(t, c.hosts[0], shard(0), &put{key, []byte("old")})
	c.allSettled()
	leader := c.settled(0)[0].Leader
	c.cut.Store(&c.configs[0].Machines[leader])
	answer := make(chan []byte, 1)
	go func() { answer <- call(t, c.hosts[leader], shard(0), &get{key}) }()

	call(t, c.hosts[(leader+1)%3], shard(0), &put{key, []byte("new")})
	require.Empty(t, answer)
	c.cut.Store(nil)
	require.Equal(t, "new", string(<-answer))
}

// Machine 0 and one other are the only ones that have the second batch, and 0 then forgets it.
func TestBadDiskCatchesUpBeforeItVotes(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, smallLog)
			c.fill(0, 0, 100)
			c.settled(1)
			c.settled(2)
			backup := t.TempDir()
			c.stop(0)
			require.NoError(t, os.CopyFS(backup, os.DirFS(c.configs[0].Dir)))
			c.start(0)
			c.settled(0)
			c.stop(2)
			c.fill(0, 100, 400)
			c.stop(0)
			c.stop(1)
			c.wipe(0)
			if disk == "old" {
				require.NoError(t, os.CopyFS(c.configs[0].Dir, os.DirFS(backup)))
			}

			c.start(0)
			c.start(2)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, err := c.hosts[0].Call(ctx, shard(0), &get{number(399)})
			require.ErrorIs(t, err, context.DeadlineExceeded)
			eventually(t, "it says why", func() bool { return strings.Contains(c.hosts[0].Status()[0].Reason, "machines [1] answer") })

			c.start(1)
			c.settled(0)
			c.settled(2)
			c.stop(1)
			c.check(0, 400)
		})
	}
}

func TestTwoEmptyDisksWaitForTheOperator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.allSettled()
	c.stop(1)
	c.fill(2, 0, 20)
	c.stop(0)
	c.wipe(0)
	c.wipe(1)
	c.start(0)
	c.start(1)
	eventually(t, "it says why", func() bool { return strings.Contains(c.hosts[0].Status()[0].Reason, "empty disks") })
	require.Equal(t, core.Waiting, c.hosts[0].Status()[0].Role)

	require.False(t, c.hosts[2].Override(shard(0)))
	require.True(t, c.hosts[0].Override(shard(0)))
	c.check(1, 20)
	c.settled(1)
}

func TestOneMachineStaysDownWhileTheOthersRestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2, smallLog)
	c.fill(0, 0, 50)
	c.allSettled()
	addr, _ := c.ports.Load("c")
	c.stop(2)
	c.ports.Store("c", addr) // The others are refused there.
	eventually(t, "it is sidelined", func() bool {
		return !slices.ContainsFunc(slices.Concat(c.settled(0), c.settled(1)), func(s replica.GroupStatus) bool { return s.Membership.Sidelined() != 2 })
	})
	c.fill(0, 50, 100)
	c.stop(1)
	c.wipe(1)
	c.start(1)
	c.check(1, 100)
	c.settled(1)
	c.stop(0)
	c.stop(1)
	c.start(0)
	c.start(1)
	c.fill(0, 100, 150)

	c.start(2)
	c.allSettled()
	c.stop(0)
	c.check(2, 150)
}
