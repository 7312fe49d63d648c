package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

var errKilled = errors.New("killed")

// logDisk is the disk as the log sees it, whose syncs never happen once the process has been killed.
func (l *life) logDisk() vfs.FS {
	return errorfs.Wrap(l.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if l.killed && op.Kind == errorfs.OpFileSyncData {
			return errKilled
		}
		return nil
	}))
}

// kill ends the process between a write of its log and the sync, as the kernel may for want of memory. Unlike a power cut, that
// leaves the write in the page cache.
func (m *machine) kill() {
	l, disk := m.life, m.disk
	l.killed = true
	if errors.Is(l.log.Flush(), errKilled) {
		m.seen["unsynced writes"]++
	}
	m.crash()
	m.disk = disk
	require.NoError(m.t, l.dir.Close())
}

// The next process reads records that were never synced, and answers for them. So the power is cut soon afterwards.
func TestAKillForWantOfMemoryAtThePeakLosesNothing(t *testing.T) {
	sweep(t, func(t *testing.T, seed uint64) *world {
		w := newWorld(t, seed, []int{3, 3, 1}[seed%3], 2).onHostsThatStayUp()
		for round := range 6 {
			require.True(t, w.run(20*time.Second, w.whole))
			for range 20 {
				w.load(time.Second, 100)
			}
			victims := w.machines
			if round%2 == 1 {
				victims = []*machine{w.anyMachine()}
			}
			w.run(w.upTo(500*time.Millisecond), nil)
			require.True(t, w.run(time.Second, func() bool { return victims[0].life.flushing }))
			for _, m := range victims {
				m.kill()
				m.start()
			}
			w.run(w.upTo(2*time.Second), nil)
			for _, m := range w.machines {
				m.memory = vfs.NewMem()
				m.restartOn(m.copyDisk())
			}
		}
		w.recover()
		require.Positive(t, w.seen["unsynced writes"])
		return w
	})
}
