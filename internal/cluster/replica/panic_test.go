package replica_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
)

// fragile is a dictionary that panics a number of times over one key, after it has written, answered and sent.
type fragile struct {
	dictionary
	panics  *atomic.Int32
	escaped *atomic.Bool
}

func (f fragile) Step(events []any) time.Time {
	wake := f.dictionary.Step(events)
	if f.env.Get([]byte("poison")) != nil && f.panics.Add(-1) >= 0 {
		f.env.Put([]byte("half"), []byte("made"))
		f.env.After(func() { f.escaped.Store(true) })
		panic("a bug")
	}
	return wake
}

func TestAPanicRestartsOneGroupAndLetsNothingOut(t *testing.T) {
	for _, machines := range []int{1, 3} {
		t.Run(fmt.Sprint(machines, " machines"), func(t *testing.T) {
			c := newCluster(t, machines, 2, func(cfg *replica.Config) { cfg.ContainPanics = true })
			var panics atomic.Int32
			var escaped atomic.Bool
			panics.Store(3)
			for _, h := range c.hosts {
				h.Add(shard(2), func(env group.Env) group.App { return fragile{dictionary{env}, &panics, &escaped} })
			}
			c.fill(0, 0, 16)
			h := c.hosts[0]
			call(t, h, shard(2), &put{[]byte("before"), []byte("kept")})
			call(t, h, shard(2), &put{[]byte("poison"), []byte("taken")})

			var counted int64
			for _, h := range c.hosts {
				require.NoError(t, h.Err())
				counted += h.Meter().Panics.Load()
			}
			require.EqualValues(t, 3, counted)
			require.False(t, escaped.Load())
			require.Nil(t, call(t, h, shard(2), &get{[]byte("half")}))
			require.Equal(t, []byte("kept"), call(t, h, shard(2), &get{[]byte("before")}))
			c.check(0, 16)
		})
	}
}
