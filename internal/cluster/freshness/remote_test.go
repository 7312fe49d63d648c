package freshness_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func heard(data []byte) func(*freshness.Config) {
	return func(c *freshness.Config) { c.Remote = &freshness.Remote{Heard: true, Data: data} }
}

func unheard(c *freshness.Config) { c.Remote = &freshness.Remote{} }

func (h host) snapshot() host { return host{durable(h.data), durable(h.state)} }

// serve runs once, and returns what the start found and the mark that it left in the vault.
func (h host) serve(t *testing.T, remote func(*freshness.Config)) (freshness.Findings, []byte) {
	p := start(t, h.data, h.state, remote)
	return p.finish(), p.mark.Export()
}

func TestOnlyTheRemoteMarkShowsASnapshotOfTheWholeHost(t *testing.T) {
	h := newHost()
	_, mark := h.serve(t, heard(nil))
	snapshot := h.snapshot()
	_, mark = h.serve(t, heard(mark))
	require.Zero(t, snapshot.snapshot().run(t))

	found, _ := host{durable(snapshot.data), vfs.NewCrashableMem()}.serve(t, heard(mark))
	require.NotZero(t, found.Stale, "a backup on a new host")
	found, next := snapshot.serve(t, heard(mark))
	require.NotZero(t, found.Stale)
	for _, replayed := range [][]byte{next, mark} {
		again, _ := snapshot.serve(t, heard(replayed))
		require.Equal(t, found, again, "one restore is found once")
	}
}

func TestNoEarlierRemoteMarkAccusesASoundDirectory(t *testing.T) {
	h, marks := newHost(), [][]byte{nil, []byte("junk")}
	for run := range 6 {
		remote := heard(marks[len(marks)-1])
		if run%2 == 1 {
			remote = unheard
		}
		found, mark := h.serve(t, remote)
		require.Zero(t, found)
		marks = append(marks, mark)
		for _, earlier := range marks {
			found, _ = h.snapshot().serve(t, heard(earlier))
			require.Zero(t, found)
			late := h.snapshot()
			p := start(t, late.data, late.state, unheard)
			require.NoError(t, p.mark.JudgeLate(earlier))
			require.Zero(t, p.finish())
		}
	}
}

func TestASnapshotThatHasOvertakenTheRemoteMarkIsStillFound(t *testing.T) {
	h := newHost()
	_, mark := h.serve(t, heard(nil))
	snapshot := h.snapshot()
	_, mark = h.serve(t, heard(mark))
	for range 3 {
		found, _ := snapshot.serve(t, unheard)
		require.Zero(t, found)
	}
	found, _ := snapshot.snapshot().serve(t, heard(mark))
	require.NotZero(t, found.Stale, "at a later start")

	p := start(t, snapshot.data, snapshot.state, unheard)
	p.flush()
	require.ErrorIs(t, p.mark.JudgeLate(mark), freshness.ErrStale)
	p.finish()
	found, _ = snapshot.serve(t, unheard)
	require.NotZero(t, found.Stale, "by a late answer")
}

func TestACopyThatServesNobodyExportsNothing(t *testing.T) {
	h := newHost()
	_, mark := h.serve(t, heard(nil))
	p := openAt(t, h.data, "/data", h.state, heard(mark))
	p.flush()
	require.Nil(t, p.mark.Export())
	p.mark.Serve()
	require.NotNil(t, p.mark.Export())
	p.finish()
}

func TestOnlyACopyIsRefusedWhileTheRemoteMarkAdvances(t *testing.T) {
	h := newHost()
	_, mark := h.serve(t, heard(nil))
	snapshot := h.snapshot()
	_, mark = h.serve(t, heard(mark))
	advancing := func(c *freshness.Config) {
		c.Remote = &freshness.Remote{Heard: true, Data: mark, Advances: func() bool { return true }}
	}
	require.Nil(t, tryAt(t, snapshot.data, "/data", snapshot.state, advancing))
	require.Zero(t, snapshot.run(t), "the refusal has changed nothing")
	require.Nil(t, tryAt(t, durable(h.data), "/data", vfs.NewCrashableMem(), advancing), "a copy on a new host that is as far as the mark")
	found, _ := h.serve(t, advancing)
	require.Zero(t, found, "a vault cannot stop a sound directory by replaying its marks")
}

func TestOpenBugARehearsalReplacesTheMarkOfAMachineThatIsStopped(t *testing.T) {
	h := newHost()
	_, mark := h.serve(t, heard(nil))
	rehearsal := h.snapshot()
	_, mark = h.serve(t, heard(mark))
	copied := start(t, rehearsal.data, rehearsal.state, heard(mark))
	require.NoError(t, copied.mark.Accept())
	copied.finish()
	mark = copied.mark.Export()
	require.NotNil(t, mark)
	p := tryAt(t, h.data, "/data", h.state, heard(mark))
	openbugs.Expect(t, "roll-13", p != nil && p.finish() == freshness.Findings{}, "the real directory starts as before")
}
