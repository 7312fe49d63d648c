package replica_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
)

// add lists a new machine through a running one, and starts it.
func (c *cluster) add(through int) int {
	name := fmt.Sprint("added ", len(c.hosts))
	m, err := c.hosts[through].AddMember(c.t.Context(), name, "", "")
	require.NoError(c.t, err)
	require.Equal(c.t, len(c.hosts), m)
	cfg := c.configs[0]
	cfg.Dir, cfg.Self, cfg.Founders, cfg.Machines = c.t.TempDir(), m, c.hosts[through].Machines(), nil
	for _, member := range c.hosts[through].Members() {
		cfg.Machines = append(cfg.Machines, member.Mesh)
	}
	cfg.Dial = c.dialler(name)
	c.configs, c.hosts = append(c.configs, cfg), append(c.hosts, nil)
	c.start(m)
	return m
}

// even waits until a machine sees nothing left to do, and returns how many groups each one leads.
func (c *cluster) even(m int) (leads []int) {
	h := c.hosts[m]
	for deadline := time.Now().Add(2 * patience); ; time.Sleep(20 * time.Millisecond) {
		groups := h.Status()
		why := h.Unsettled(groups)
		if why == "" && len(groups) == c.groups {
			leads = make([]int, len(c.hosts))
			for _, g := range groups {
				leads[g.Leader]++
			}
			return leads
		}
		require.True(c.t, time.Now().Before(deadline), "%s: %+v", why, groups)
	}
}

func TestEveryMachineIsReplacedAndTheFirstReturnsEmpty(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 6, smallLog)
	c.fill(0, 0, 40)
	require.ErrorContains(t, c.hosts[0].DrainMember(t.Context(), 1), "add one first")
	c.allSettled()
	for range 3 {
		c.add(1)
	}
	for m := range 3 {
		require.NoError(t, c.hosts[2].DrainMember(t.Context(), m))
	}
	c.fill(0, 40, 80)
	require.Equal(t, []int{0, 0, 0, 2, 2, 2}, c.even(5))
	for _, m := range []int{2, 1, 0} {
		c.stop(m)
	}

	// It knows of no machine that still runs, and takes itself for a founder with a lost disk. It returns
	// at once, because the others dial a drained machine for only 10 s.
	c.wipe(0)
	c.start(0)
	c.check(0, 80)
	require.True(t, c.hosts[0].Members()[0].Drained)
	c.stop(0)
	c.check(4, 80)
}

func TestAMachineThatStaysAwayIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 4, func(cfg *replica.Config) { cfg.ReplaceAfter = time.Second })
	c.fill(0, 0, 20)
	c.allSettled()
	c.stop(0)
	eventually(t, "its replicas have moved", func() bool { return replica.Held(c.hosts[1].Status(), 0) == 0 })
	c.stop(1)
	c.fill(2, 20, 40)

	c.start(0)
	c.start(1)
	require.Equal(t, []int{1, 1, 1, 1}, c.even(0))
	c.check(0, 40)
}

func TestTwoDeadMachinesThatWereDrainedCanStillBeMadeAnew(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1, nil)
	c.allSettled()
	c.stop(0)
	c.fill(2, 0, 20)
	c.stop(1)
	for m := range 2 {
		require.NoError(t, c.hosts[2].DrainMember(t.Context(), m))
	}
	for m := range 2 {
		number, err := c.hosts[2].AddMember(t.Context(), c.configs[m].Machines[m], "", "")
		require.NoError(t, err)
		require.Equal(t, m, number)
		c.wipe(m)
		c.start(m)
	}
	eventually(t, "it says why", func() bool { return strings.Contains(c.hosts[0].Status()[0].Reason, "empty disks") })
	require.True(t, c.hosts[0].Override(shard(0)))
	c.even(4)
	c.stop(0)
	c.stop(1)
	c.check(3, 20)
}

func TestAHandOverLeavesNoGroupWithoutALeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 6, nil)
	c.even(0)
	var ids []replica.GroupID
	for g := range c.groups {
		ids = append(ids, shard(g))
	}
	eventually(t, "it leads nothing", func() bool {
		c.hosts[0].HandOver(ids)
		for _, g := range c.hosts[0].Status() {
			if g.Leader <= 0 {
				return false
			}
		}
		return true
	})
	c.stop(0)
	c.fill(1, 0, 10)
	c.start(0)
	require.Equal(t, []int{2, 2, 2}, c.even(0))
}

func TestAdditionsAtOnceGetDifferentNumbers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	for m := range 3 {
		c.even(m)
	}
	var adders sync.WaitGroup
	numbers := make([]int, 3)
	for m, h := range c.hosts {
		adders.Go(func() {
			for {
				var err error
				if numbers[m], err = h.AddMember(t.Context(), fmt.Sprint("new ", m), "", ""); err == nil {
					return
				}
				if refusal, ok := errors.AsType[*op.Error](err); !ok || refusal.Code != op.Busy {
					t.Error(err)
					return
				}
			}
		})
	}
	adders.Wait()
	require.ElementsMatch(t, []int{3, 4, 5}, numbers)
	for m := range 3 {
		c.stop(m)
	}
	c.start(2)
	for m, number := range numbers {
		require.Equal(t, fmt.Sprint("new ", m), c.hosts[2].Members()[number].Mesh)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err := c.hosts[2].AddMember(ctx, "one more", "", "")
	require.ErrorContains(t, err, "most of the others")
}

// Each of the two has a majority with the third, which is all that they share.
func TestMachinesThatCannotReachEachOtherGiveDifferentNumbers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.allSettled()
	leader := c.settled(0)[0].Leader
	ends := []int{(leader + 1) % 3, (leader + 2) % 3}
	c.apart.Store(&[2]string{c.configs[0].Machines[ends[0]], c.configs[0].Machines[ends[1]]})
	eventually(t, "they are apart", func() bool { return !c.hosts[ends[0]].Linked(ends[1]) && !c.hosts[ends[1]].Linked(ends[0]) })

	var adders sync.WaitGroup
	var given sync.Map
	for _, m := range ends {
		adders.Go(func() {
			for i := range 30 {
				name := fmt.Sprint("new ", m, " ", i)
				number, err := c.hosts[m].AddMember(t.Context(), name, "", "")
				if refusal, ok := errors.AsType[*op.Error](err); ok && refusal.Code == op.Busy {
					return
				}
				assert.NoError(t, err)
				other, twice := given.LoadOrStore(number, name)
				assert.False(t, twice, "%q and %q are both machine %d", name, other, number)
			}
		})
	}
	adders.Wait()
	listed := 0
	for number, name := range given.Range {
		listed++
		require.Equal(t, name, c.hosts[leader].Members()[number.(int)].Mesh)
	}
	require.Positive(t, listed)
}

func TestANumberIsNotGivenAgainWhenEveryListOfMachinesIsLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.even(0)
	first, err := c.hosts[0].AddMember(t.Context(), "first", "", "")
	require.NoError(t, err)
	for m := range 3 {
		c.stop(m)
		require.NoError(t, os.RemoveAll(filepath.Join(c.configs[m].Dir, "MACHINES")))
	}
	for m := range 3 {
		c.start(m)
	}
	c.even(1)
	require.Len(t, c.hosts[1].Members(), 3)
	second, err := c.hosts[1].AddMember(t.Context(), "second", "", "")
	require.NoError(t, err)
	require.Equal(t, first+1, second)
	require.Equal(t, "first", c.hosts[1].Members()[first].Mesh)
}

// crowded is a Door with room for 100.
type crowded struct{ open atomic.Int32 }

func (*crowded) Bypassed() bool                  { return false }
func (*crowded) KeptOut(time.Duration) bool      { return false }
func (d *crowded) Connections() (open, most int) { return int(d.open.Load()), 100 }

func (*crowded) Wait() time.Duration { return 0 }

func (*crowded) Relist() {}

func (*crowded) Relocate()        {}
func (*crowded) Bulletin() []byte { return nil }
func (*crowded) Map() *slot.Map   { return nil }

func TestAFullMachineIsReportedByTheOthers(t *testing.T) {
	t.Parallel()
	c, door := newCluster(t, 3, 1, nil), new(crowded)
	c.hosts[2].Attach(door)
	door.open.Store(100)
	eventually(t, "it says why", func() bool {
		return strings.HasPrefix(c.hosts[0].Unsettled(nil), "machine 2 is full and refuses peers, with 100 of 100 connections")
	})
	door.open.Store(90)
	c.even(0)
}

func TestTwentyFourMachines(t *testing.T) {
	c := newCluster(t, 3, 24, func(cfg *replica.Config) { cfg.Workers = 1 })
	c.fill(0, 0, 2)
	c.allSettled()
	for len(c.hosts) < 24 {
		c.add(0)
	}
	require.LessOrEqual(t, slices.Max(c.even(23)), 2)
	for m := range c.hosts {
		require.Equal(t, 3, replica.Held(c.hosts[23].Status(), m))
	}
	c.check(23, 2)
}
