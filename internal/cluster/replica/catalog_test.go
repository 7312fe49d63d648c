package replica_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
)

var addedShard = shard(7)

// addEverywhere does what each machine's node does once it hears of the group.
func (c *cluster) addEverywhere() {
	for _, h := range c.hosts {
		if h != nil {
			eventually(c.t, "it has heard of the group", func() bool { return len(h.Catalog()) == 1 })
			h.Add(addedShard, startDictionary)
		}
	}
}

func (c *cluster) found(founders ...int) {
	require.NoError(c.t, c.hosts[0].Enlist(replica.AddedGroup{ID: addedShard, Founders: founders}))
	c.addEverywhere()
	for _, m := range founders {
		c.hosts[m].Found(addedShard)
	}
	call(c.t, c.hosts[0], addedShard, &put{Key: number(1), Value: number(2)})
	// The answer shows only that two have begun. Losing one of their disks then would leave two that are empty.
	for _, m := range founders {
		eventually(c.t, "each founder has joined", func() bool {
			all := c.hosts[m].Status()
			return len(all) == 2 && all[1].Reason == "" && all[1].Applied > 0
		})
	}
}

func (c *cluster) requireSilent(m int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
	defer cancel()
	_, err := c.hosts[m].Call(ctx, addedShard, &get{Key: number(1)})
	require.ErrorIs(c.t, err, context.DeadlineExceeded)
}

func TestAnAddedGroupStartsOnItsFoundersAndOutlivesRestarts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1, nil)
	c.allSettled()
	c.found(4, 1, 3)
	require.ElementsMatch(t, []int{1, 3, 4}, c.hosts[0].Status()[1].Membership.Voters.List())
	for m := range c.hosts {
		c.stop(m)
	}
	c.wipe(4)
	for m := range c.hosts {
		c.start(m)
	}
	c.addEverywhere()
	require.Equal(t, number(2), call(t, c.hosts[4], addedShard, &get{Key: number(1)}))
}

func TestAListedGroupIsNotFoundedUnbidden(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	require.NoError(t, c.hosts[0].Enlist(replica.AddedGroup{ID: addedShard, Founders: []int{0, 1, 2}}))
	c.addEverywhere()
	c.requireSilent(0)
	eventually(t, "nothing waits for it", func() bool { return c.hosts[0].Unsettled(c.hosts[0].Status()) == "" })
}

// The catalog here never says that the group has begun, like one on a stale disk.
func TestFoundersThatLostTheirDisksDoNotFoundAGroupAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1, nil)
	c.allSettled()
	c.found(1, 2, 3)
	for m := 1; m <= 3; m++ {
		c.stop(m)
	}
	for m := 1; m <= 3; m++ {
		c.wipe(m)
		require.NoError(t, replica.Format(c.configs[m]))
		c.start(m)
	}
	c.addEverywhere()
	c.requireSilent(1)
	require.NoError(t, c.hosts[0].Enlist(replica.AddedGroup{ID: addedShard, Begun: true}))
	eventually(t, "it says why it waits", func() bool {
		all := c.hosts[1].Status()
		return len(all) == 2 && strings.Contains(all[1].Reason, "old or empty disks")
	})
}

// Its first leader would otherwise take the group for overridden, and refuse to adopt slots.
func TestMachinesThatStartedOnCopiesFoundAGroupWithoutAnOverride(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, marked(t))
	for m, backup := range c.backUpFounders() {
		c.configs[m].Dir = backup
	}
	c.restartFounders()
	c.fill(0, 1, 2)
	const overridden = 1 << 32
	require.GreaterOrEqual(t, c.hosts[0].Status()[0].Term, uint64(overridden))
	c.found(0, 1, 2)
	require.Less(t, c.hosts[0].Status()[1].Term, uint64(overridden))
}
