package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
)

// forbid keeps some machines from dialling others.
func forbid(forbidden func(from int, to string) bool) func(*replica.Config) {
	return func(cfg *replica.Config) {
		dial, from := cfg.Dial, cfg.Self
		cfg.Dial = func(ctx context.Context, to string) (net.Conn, error) {
			if forbidden(from, to) {
				return nil, errors.New("no route")
			}
			return dial(ctx, to)
		}
	}
}

// hanging has the first machine's operations of a kind wait, from hang until release.
func hanging(matches func(errorfs.Op) bool) (adjust func(*replica.Config), hang, release func()) {
	var hung atomic.Bool
	released := make(chan struct{})
	adjust = func(cfg *replica.Config) {
		if cfg.Self == 0 {
			cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if hung.Load() && matches(op) {
					<-released
				}
				return nil
			}))
		}
	}
	return adjust, func() { hung.Store(true) }, sync.OnceFunc(func() { close(released) })
}

func TestOneCutLinkStopsNoCallAndNoLetter(t *testing.T) {
	t.Parallel()
	for _, both := range []bool{false, true} {
		t.Run(fmt.Sprint("both ways ", both), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 3, forbid(func(from int, to string) bool { return from == 0 && to == "b" || both && from == 1 && to == "a" }))
			eventually(t, "each machine leads one group", func() bool { return c.leads(0, 2) == 1 && c.leads(1, 2) == 1 })
			for m := range 3 {
				c.fill(m, m, m+1)
				for to := range 3 {
					eventually(t, "the letter arrives", func() bool {
						call(t, c.hosts[m], shard(m), &tell{group.Index(to), put{[]byte("told"), number(m)}})
						return bytes.Equal(number(m), call(t, c.hosts[m], shard(to), &get{[]byte("told")}))
					})
				}
			}
			eventually(t, "the third says what is wrong", func() bool {
				return c.hosts[2].Unsettled(c.hosts[2].Status()) == "machine 0 has no link to machine 1"
			})
		})
	}
}

func TestOneCutLinkMovesNoReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 4, func(cfg *replica.Config) {
		forbid(func(from int, to string) bool { return from == 0 && to == "b" || from == 1 && to == "a" })(cfg)
		cfg.ReplaceAfter = 20 * time.Second
	})
	c.allSettled()
	time.Sleep(c.configs[0].ReplaceAfter + 3*time.Second)
	for m := range 4 {
		require.Equal(t, 3, replica.Held(c.settled(2), m))
	}
}

func TestAFirstMachineThatCannotDialStopsNoDrain(t *testing.T) {
	t.Parallel()
	var mute atomic.Bool
	c := newCluster(t, 5, 5, forbid(func(from int, _ string) bool { return from == 0 && mute.Load() }))
	c.even(1)
	mute.Store(true)
	c.stop(0)
	c.start(0)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	require.NoError(t, c.hosts[1].DrainMember(ctx, 4))
	eventually(t, "its replicas have moved", func() bool { return replica.Held(c.hosts[1].Status(), 4) == 0 })
}

func TestAHungDiskHoldsUpNoAdditionOrDrain(t *testing.T) {
	t.Parallel()
	adjust, hang, release := hanging(func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData })
	defer release()
	c := newCluster(t, 3, 1, adjust)
	c.even(1)
	hang()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err := c.hosts[1].AddMember(ctx, "new", "", "")
	require.NoError(t, err)
	require.NoError(t, c.hosts[1].DrainMember(ctx, 0))
}

func TestTheClusterIsNotSettledUntilARestartedMachineHasJoined(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	for range 3 {
		c.even(0)
		c.even(1)
		leader := c.settled(0)[0].Leader
		m := (leader + 1) % 3
		groups := c.hosts[leader].Status()
		c.stop(m)
		eventually(t, "its link is down", func() bool { return !c.hosts[leader].Linked(m) })
		c.groups = 0
		c.start(m)
		c.groups = 1
		eventually(t, "its link is up", func() bool { return c.hosts[leader].Linked(m) })
		require.NotEmpty(t, c.hosts[leader].Unsettled(groups), "whatever the leaders last said")
		c.hosts[m].Add(shard(0), startDictionary)
	}
}

func TestAMachineThatHoldsNothingDoesNotCountAgainstALowDisk(t *testing.T) {
	t.Parallel()
	var low [3]atomic.Bool
	c := newCluster(t, 3, 1, func(cfg *replica.Config) { cfg.FS = fillable{vfs.Default, &low[cfg.Self]} })
	c.even(1)
	_, err := c.hosts[1].AddMember(t.Context(), "not started", "", "")
	require.NoError(t, err)
	low[0].Store(true)
	eventually(t, "it is known", func() bool { return c.hosts[1].Unfit(0) == "its disk is nearly full" })
	time.Sleep(2 * time.Second)
	eventually(t, "the others go on", func() bool { return !c.hosts[1].ShortOfSpace() && !c.hosts[2].ShortOfSpace() })
}

func TestAHungWorkerLetsItsPeersGo(t *testing.T) {
	t.Parallel()
	l, door := newLaggard(t), new(relocations)
	leader := l.settled(0)[0].Leader
	follower := (leader + 1) % len(l.hosts)
	l.hosts[leader].Attach(door)
	l.delay.Store(new(func() { <-t.Context().Done() }))
	l.fill(follower, 1, 2)
	eventually(t, "its peers are sent away", func() bool { return door.Load() > 0 })
	_, known := l.hosts[leader].Leader(shard(0))
	require.False(t, known)
	require.Contains(t, l.hosts[leader].Status()[0].Reason, "hangs")
	eventually(t, "the others say why", func() bool { return strings.Contains(l.hosts[follower].Unfit(leader), "hangs") })
}
