package replica_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
)

// trusting is a dictionary that makes the disk fail once it has the key "now", and panics if its first row then seems absent.
type trusting struct {
	dictionary
	fails *atomic.Bool
}

func (a trusting) Step(events []any) time.Time {
	wake := a.dictionary.Step(events)
	if a.env.Get([]byte("now")) != nil {
		if a.fails.Store(true); a.env.Get([]byte("first")) == nil {
			panic("a row is gone")
		}
	}
	return wake
}

func TestAPanicThatFollowsAFailedReadEndsInThatError(t *testing.T) {
	var fails atomic.Bool
	c := newCluster(t, 1, 2, func(cfg *replica.Config) {
		smallLog(cfg)
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if fails.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
				return syscall.EIO
			}
			return nil
		}))
	})
	add := func() *replica.Host {
		c.hosts[0].Add(shard(2), func(env group.Env) group.App { return trusting{dictionary{env}, &fails} })
		return c.hosts[0]
	}
	h := add()
	call(t, h, shard(2), &put{[]byte("first"), make([]byte, 64<<10)})
	call(t, h, shard(2), &put{[]byte("next"), make([]byte, 64<<10)})
	c.fill(0, 0, 300)
	eventually(t, "a checkpoint", func() bool { return len(segments(t, c.configs[0])) == 1 })
	c.stop(0)
	c.start(0)

	h = add()
	go func() { _, _ = h.Call(t.Context(), shard(2), &put{[]byte("now"), []byte{1}}) }()
	<-h.Done()
	c.hosts[0] = nil
	require.ErrorContains(t, h.Close(), syscall.EIO.Error())
}
