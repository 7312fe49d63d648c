package freshness_test

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/lab/openbugs"
)

// stage is three hosts on the virtual clock. Their marks are in memory, where that clock dates them.
// The data directories are real, since a copy shows by its imprint.
type stage struct {
	t     *testing.T
	alone bool
	hosts [3]vfs.FS
}

// endsStale plays a scene, and reports whether the start that it ends with was found stale.
func endsStale(t *testing.T, alone bool, scene func(s stage, hub string) *process) (stale bool) {
	synctest.Test(t, func(t *testing.T) {
		s, hub := stage{t, alone, [3]vfs.FS{vfs.NewMem(), vfs.NewMem(), vfs.NewMem()}}, t.TempDir()
		s.serve(hub, 0)
		stale = scene(s, hub).finish().Stale != 0
	})
	return stale
}

func (s stage) copyOf(data string) string {
	to := s.t.TempDir()
	require.NoError(s.t, os.CopyFS(to, os.DirFS(data)))
	return to
}

// open starts a directory that meets no peer, and takes no request.
func (s stage) open(data string, host int) *process {
	tick()
	return openAt(s.t, vfs.Default, data, s.hosts[host], func(cfg *freshness.Config) { cfg.Alone, cfg.Lazy = s.alone, s.alone })
}

// serve has a directory serve and stop. It must not be found stale.
func (s stage) serve(data string, host int) {
	p := s.open(data, host)
	require.NoError(s.t, p.mark.Engage())
	tick()
	p.mark.NoteService()
	require.Zero(s.t, p.finish().Stale)
}

func TestOpenBugAnExactCopyThatIsDeclaredStaleMakesItsClusterLookStale(t *testing.T) {
	t.Parallel()
	stale := func(alone, declared bool) bool {
		return endsStale(t, alone, func(s stage, hub string) *process {
			trial := s.copyOf(hub)
			if declared {
				require.NoError(s.t, freshness.Declare(trial))
			}
			require.Equal(s.t, declared, s.open(trial, 0).finish().Stale != 0)
			return s.open(hub, 0)
		})
	}
	require.False(t, stale(false, false), "a copy that is not declared stale")
	require.False(t, stale(true, true), "a lone hub")
	openbugs.Expect(t, "usher-3", !stale(false, true), "the real directory can be put back after a rehearsal that served nobody")
}

func TestOpenBugARehearsalBesideAnIdleLoneHubMakesALaterMoveLookStale(t *testing.T) {
	t.Parallel()
	stale := func(alone, idle bool) bool {
		return endsStale(t, alone, func(s stage, left string) *process {
			hub, trial := s.copyOf(left), s.copyOf(left)
			p := s.open(hub, 1)
			if !idle {
				require.NoError(s.t, p.mark.Engage())
			}
			s.serve(trial, 2)
			tick()
			require.NoError(s.t, p.mark.Engage())
			p.mark.NoteService()
			require.Zero(s.t, p.finish().Stale)
			return s.open(s.copyOf(hub), 2)
		})
	}
	require.False(t, stale(true, false), "a hub that had served before the rehearsal too")
	require.False(t, stale(false, true), "a cluster")
	openbugs.Expect(t, "warden-3", !stale(true, true), "the directory that has served last is not stale")
}

// The old directory is started once before it is copied. Without that start the hub is stale too, which is backups-5.
func TestOpenBugALookAtADirectoryThatWasLeftBehindMakesAMoveLookStale(t *testing.T) {
	t.Parallel()
	stale := func(servesAgain bool) bool {
		return endsStale(t, false, func(s stage, left string) *process {
			hub := s.copyOf(left)
			s.serve(hub, 1)
			s.open(left, 0).finish()
			s.open(s.copyOf(left), 2).finish()
			if servesAgain {
				s.serve(hub, 1)
			}
			return s.open(s.copyOf(hub), 2)
		})
	}
	require.False(t, stale(true), "a hub that has served since the look")
	openbugs.Expect(t, "warden-5", !stale(false), "the only directory that has served is not stale")
}
