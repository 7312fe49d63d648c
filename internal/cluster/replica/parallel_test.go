package replica_test

import (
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
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/crypto/curve"
)

// crowding notes the most goroutines that were ever inside at once.
type crowding struct{ inside, most atomic.Int32 }

func (c *crowding) visit() {
	n := c.inside.Add(1)
	for most := c.most.Load(); n > most && !c.most.CompareAndSwap(most, n); {
		most = c.most.Load()
	}
	time.Sleep(100 * time.Microsecond)
	c.inside.Add(-1)
}

func TestThreadsFollowTheLoad(t *testing.T) {
	const groups, workers = 8, 3
	// Effects are shared out only if many are released at once, so the flush waits for a whole burst.
	var flushing sync.Mutex
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
			flushing.Lock()
			defer flushing.Unlock()
		}
		return nil
	}))
	host, err := replica.Open(replica.Config{Dir: t.TempDir(), FS: disk, Workers: workers})
	require.NoError(t, err)
	defer host.Close()

	var (
		steps, effects crowding
		released       [groups]atomic.Int64
		stepped, wrong atomic.Int64
	)
	for i := range groups {
		host.Add(replica.GroupID{Index: group.Index(i)}, func(env group.Env) group.App {
			batch := env.Curve()
			return grouptest.Func(func(events []any) (wake time.Time) {
				for _, event := range events {
					var point curve.Point
					batch.Public(curve.Scalar{31: byte(i + 1)}, &point)
					batch.Wait()
					steps.visit()
					stepped.Add(1)
					env.Put([]byte("point"), point[:])
					env.After(func() {
						effects.visit()
						if released[i].Add(1) != event.(int64) || point == (curve.Point{}) {
							wrong.Add(1)
						}
					})
				}
				return wake
			})
		})
	}
	sent := int64(0)
	submit := func(each int) {
		for range each {
			sent++
			for i := range groups {
				host.Submit(replica.GroupID{Index: group.Index(i)}, sent)
			}
		}
	}
	await := func() {
		for i := range groups {
			eventually(t, "every effect has run", func() bool { return released[i].Load() == sent })
		}
	}

	// Steps are shared out by their measured time, so core.TestATurnTakesTheThreadsThatItsCostRepays has the light load for those.
	submit(4)
	await()
	require.EqualValues(t, 1, effects.most.Load())
	func() {
		flushing.Lock()
		defer flushing.Unlock()
		submit(400)
		eventually(t, "every group has stepped", func() bool { return stepped.Load() == sent*groups })
	}()
	await()
	require.EqualValues(t, workers, steps.most.Load())
	require.EqualValues(t, workers, effects.most.Load())
	require.Zero(t, wrong.Load())
}
