package freshness_test

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/freshness"
)

// stage is three hosts on the virtual clock. Their marks are in memory, where that clock dates them.
// The data directories are real, since a copy shows by its imprint.
type stage struct {
	t     *testing.T
	alone bool
	hosts [3]vfs.FS
}

// play runs a scene for a single machine and for one of a cluster. The hub has served on host 0.
func play(t *testing.T, scene func(s stage, hub string)) {
	t.Parallel()
	for _, alone := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s, hub := stage{t, alone, [3]vfs.FS{vfs.NewMem(), vfs.NewMem(), vfs.NewMem()}}, t.TempDir()
			s.serve(hub, 0)
			scene(s, hub)
		})
	}
}

func (s stage) copyOf(data string) string {
	to := s.t.TempDir()
	require.NoError(s.t, os.CopyFS(to, os.DirFS(data)))
	return to
}

// try returns nil if the start is refused.
func (s stage) try(data string, host int) *process {
	tick()
	return tryAt(s.t, vfs.Default, data, s.hosts[host], func(cfg *freshness.Config) { cfg.Alone, cfg.Lazy = s.alone, s.alone })
}

// open starts a directory that meets no peer, and takes no request.
func (s stage) open(data string, host int) *process {
	p := s.try(data, host)
	require.NotNil(s.t, p, "the start is refused")
	return p
}

// rehearse restores a copy in full.
func (s stage) rehearse(data string, host int) {
	trial := s.copyOf(data)
	require.NoError(s.t, freshness.DeclareStale(trial))
	s.open(trial, host).finish()
	p := s.open(trial, host)
	require.NoError(s.t, p.mark.Accept())
	p.finish()
}

// vouchFor has a directory serve that is refused until the operator calls it current.
func (s stage) vouchFor(data string, host int) {
	require.Nil(s.t, s.try(data, host))
	require.NoError(s.t, freshness.DeclareCurrent(data))
	require.NotZero(s.t, s.open(data, host).finish().Missing)
	s.serve(data, host)
}

// serve has a directory serve and stop. It must not be found stale.
func (s stage) serve(data string, host int) {
	p := s.open(data, host)
	require.NoError(s.t, p.mark.Engage())
	require.Zero(s.t, p.finish().Stale)
}

func TestAHubCanBePutBackAfterAnExactCopyWasDeclaredStale(t *testing.T) {
	play(t, func(s stage, hub string) {
		trial := s.copyOf(hub)
		require.NoError(s.t, freshness.DeclareStale(trial))
		require.NotZero(s.t, s.open(trial, 0).finish().Stale)
		if s.alone { // The copy has not taken the mark.
			s.serve(hub, 0)
		} else {
			s.vouchFor(hub, 0)
		}
		s.rehearse(hub, 0)
		require.NotZero(s.t, s.open(hub, 0).finish().Stale, "the recovery gives it up")
	})
}

func TestAHubMovesToAHostWhereATrialServedWhileItIdled(t *testing.T) {
	play(t, func(s stage, left string) {
		hub, trial := s.copyOf(left), s.copyOf(left)
		p := s.open(hub, 1)
		s.serve(trial, 2)
		tick()
		require.NoError(s.t, p.mark.Engage())
		require.Zero(s.t, p.finish().Stale)
		s.vouchFor(s.copyOf(hub), 2)
	})
}

func TestAHubMovesToAHostWhereADirectoryThatItLeftWasLookedAt(t *testing.T) {
	play(t, func(s stage, left string) {
		hub := s.copyOf(left)
		s.serve(hub, 1)
		s.open(left, 0).finish()
		look := s.open(s.copyOf(left), 2)
		require.NoError(s.t, look.mark.Take())
		look.finish()
		s.vouchFor(s.copyOf(hub), 2)
	})
}

func TestATrialThatServesAsAMovedHubStopsDoesNotPassOnItsHost(t *testing.T) {
	play(t, func(s stage, left string) {
		trial := s.open(s.copyOf(left), 2)
		require.NoError(s.t, trial.mark.Engage())
		s.serve(s.copyOf(left), 1)
		trial.finish()
		require.Nil(s.t, s.try(trial.path, 1))
	})
}

func TestABackupThatWasRestoredOnANewHostDoesNotPassThereUndeclared(t *testing.T) {
	play(t, func(s stage, backup string) {
		s.rehearse(backup, 1)
		require.Nil(s.t, s.try(s.copyOf(backup), 1))
		app := openAt(s.t, vfs.Default, s.copyOf(backup), s.hosts[1], func(cfg *freshness.Config) { cfg.Unattended = true })
		require.NotZero(s.t, app.finish().Stale, "an app has nobody to ask")
	})
}

func TestAStaleDirectorysSecondStartClearsNoCopyOfItsBackup(t *testing.T) {
	play(t, func(s stage, hub string) {
		backup := s.copyOf(hub)
		s.serve(hub, 0)
		moved := s.open(s.copyOf(hub), 1)
		require.NoError(s.t, moved.mark.Take())
		moved.finish()
		mistake := s.copyOf(backup)
		for _, data := range []string{mistake, mistake, backup} {
			require.NotZero(s.t, s.open(data, 1).finish().Stale)
		}
	})
}

func TestTheOperatorsWordOutweighsNoProofAndLastsForOneStart(t *testing.T) {
	play(t, func(s stage, hub string) {
		backup := s.copyOf(hub)
		for _, data := range []string{hub, backup} {
			require.NoError(s.t, freshness.DeclareCurrent(data))
		}
		s.serve(hub, 0)
		s.rehearse(backup, 1)
		require.Nil(s.t, s.try(s.copyOf(hub), 1))
		require.NotZero(s.t, s.open(backup, 0).finish().Stale)
	})
}

func TestAHubMovesToAHostWhereATrialTookARequestAfterItsLastRun(t *testing.T) {
	play(t, func(s stage, hub string) {
		trial := s.copyOf(hub)
		s.serve(hub, 0)
		s.serve(trial, 1)
		s.vouchFor(s.copyOf(hub), 1)
	})
}

func TestAClusterThatIsDeclaredCurrentDoesNotGiveItselfUp(t *testing.T) {
	play(t, func(s stage, hub string) {
		trial := s.copyOf(hub)
		require.NoError(s.t, freshness.DeclareStale(trial))
		s.open(trial, 0).finish()
		require.NoError(s.t, freshness.DeclareCurrent(hub))
		p := s.open(hub, 0)
		require.False(s.t, p.mark.Displaces)
		p.finish()
		s.open(s.copyOf(hub), 0).finish()
		s.serve(hub, 0)
	})
}

func TestABackupThatWasLookedAtOnANewHostDoesNotPassThereLater(t *testing.T) {
	play(t, func(s stage, backup string) {
		look := s.open(s.copyOf(backup), 1)
		require.NoError(s.t, look.mark.Take())
		look.finish()
		require.NoError(s.t, freshness.DeclareCurrent(backup))
		require.Nil(s.t, s.try(s.copyOf(backup), 1), "nor does the operator's word pass to a copy")
	})
}

func TestAHubCanBePutBackAfterARehearsalFromItsSeed(t *testing.T) {
	play(t, func(s stage, hub string) {
		p := openAt(s.t, vfs.Default, s.t.TempDir(), s.hosts[0], func(cfg *freshness.Config) { cfg.KnownEmpty, cfg.Unused, cfg.Lazy = true, true, true })
		for range 2 { // Such a node needs no recovery, so it accepts its disk unasked.
			require.NoError(s.t, p.mark.Accept())
		}
		p.finish()
		s.vouchFor(hub, 0)
	})
}
