package freshness_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// runWithLateState runs on a state directory that fails until the node has started.
func (h host) runWithLateState(t *testing.T, readable bool) {
	var mended atomic.Bool
	p := start(t, h.data, errorfs.Wrap(h.state, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if mended.Load() || readable && op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return syscall.EROFS
	})))
	mended.Store(true)
	for range 32 {
		p.flush()
	}
	p.finish()
}

func TestAMarkIsKeptOnceItsFolderWorks(t *testing.T) {
	for _, readable := range []bool{false, true} {
		h := newHost()
		h.run(t)
		backup := durable(h.data)
		h.runWithLateState(t, readable)
		require.NotZero(t, host{backup, durable(h.state)}.run(t).Stale)
		require.Zero(t, h.run(t).Stale)
	}
}

func TestAMarkThatCouldNotBeReadKeepsItsProof(t *testing.T) {
	h := newHost()
	h.run(t)
	restored := host{durable(h.data), h.state}
	h.run(t)
	tick()
	restored.runWithLateState(t, false)
	require.NotZero(t, restored.run(t).Stale)
}
