package freshness_test

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
	"harborlane.example/spliced/internal/lab/openbugs"
)

var seeds = flag.Uint64("seeds", 12, "how many random histories to play")

// estate is some hosts and the copies of one machine's directory. It knows which of them is current. They are real files,
// since a copy shows by its imprint and a mark has a date.
type estate struct {
	t    *testing.T
	rand *rand.Rand
	// alone says that the machine is not one of a cluster.
	alone bool
	// current is the only directory that has served, and home its host.
	current string
	home    int
	// marks has each host's state directory, and servedAt the last of the runs that was there.
	marks      [3]string
	servedAt   [3]int
	leftBehind [3]backup
	// visits has the runs of the other directories that have had each host's mark since it last served.
	visits  [3][]int
	runs    int
	backups []backup
	story   []string
}

type backup struct {
	path string
	// runs counts those that it has all the records of.
	runs int
	// tried says that it has been started.
	tried bool
	// served says that it has taken requests on trial.
	served bool
}

func newEstate(t *testing.T, seed uint64) *estate {
	e := &estate{t: t, rand: rand.New(rand.NewPCG(seed, 0)), alone: seed%2 == 0, current: t.TempDir()}
	for host := range e.marks {
		e.marks[host] = t.TempDir()
	}
	return e
}

func (e *estate) tell(format string, args ...any) {
	e.story = append(e.story, fmt.Sprintf(format, args...))
}

// copyOf keeps the date of a mark.
func (e *estate) copyOf(folder string) string {
	to := e.t.TempDir()
	require.NoError(e.t, os.CopyFS(to, os.DirFS(folder)))
	if mark, err := os.Stat(filepath.Join(folder, "mark")); err == nil {
		require.NoError(e.t, os.Chtimes(filepath.Join(to, "mark"), mark.ModTime(), mark.ModTime()))
	}
	return to
}

// try returns nil if the start is refused.
func (e *estate) try(data, state string, empty bool) *process {
	tick()
	return tryAt(e.t, vfs.Default, data, vfs.Default, func(cfg *freshness.Config) {
		cfg.Path, cfg.Alone = filepath.Join(state, "mark"), e.alone
		cfg.Lazy, cfg.KnownEmpty, cfg.Unused = e.alone || empty, empty, empty
	})
}

// insist answers a refusal with the truth. The current directory may meet one only where another has run in its absence, or was declared stale.
func (e *estate) insist(data, state string, empty bool) *process {
	if p := e.try(data, state, empty); p != nil {
		return p
	}
	e.tell("the start is refused")
	declare := freshness.DeclareStale
	if data == e.current {
		require.NotEmpty(e.t, e.visits[e.home], "a needless refusal after %q", e.story)
		declare = freshness.DeclareCurrent
	}
	require.NoError(e.t, declare(data))
	p := e.try(data, state, empty)
	require.NotNil(e.t, p, "the operator is not heard after %q", e.story)
	return p
}

func (e *estate) start(data, state string, empty bool) *process {
	p := e.insist(data, state, empty)
	if !p.lazy {
		p.mark.Serve()
	}
	return p
}

// open starts a directory that meets no peer, and takes no request.
func (e *estate) open(data, state string) *process {
	p := e.insist(data, state, false)
	require.NoError(e.t, p.mark.Take())
	return p
}

// noteVisit excuses no refusal at home, where the current directory is only put back.
func (e *estate) noteVisit(host int, b backup) {
	if host != e.home {
		e.visits[host] = append(e.visits[host], b.runs)
	}
}

func (e *estate) end(p *process) {
	require.NoError(e.t, p.mark.Accept())
	p.finish()
}

// look orders no recovery on the node's own host, where that would be the operator's word that its directory is lost.
func (e *estate) look(data string, host int) {
	if p := e.open(data, e.marks[host]); host == e.home {
		p.finish()
	} else {
		e.end(p)
	}
}

// engaged starts a directory, and lets it meet a peer.
func (e *estate) engaged(data, state string) *process {
	p := e.start(data, state, false)
	require.NoError(e.t, p.mark.Engage())
	return p
}

// serve runs the current directory, and calls meanwhile while it does.
func (e *estate) serve(meanwhile func()) freshness.Findings {
	e.tell("serves on host %d", e.home)
	p := e.engaged(e.current, e.marks[e.home])
	require.NoError(e.t, p.mark.Accept())
	meanwhile()
	e.runs++
	e.servedAt[e.home], e.visits[e.home] = e.runs, nil
	return p.finish()
}

func (e *estate) backUp() {
	e.tell("backup %d is taken", len(e.backups))
	e.backups = append(e.backups, backup{path: e.copyOf(e.current), runs: e.runs})
}

func (e *estate) someBackup() (int, backup) {
	i := e.rand.IntN(len(e.backups))
	return i, e.backups[i]
}

func (e *estate) otherHost() int { return (e.home + 1 + e.rand.IntN(len(e.marks)-1)) % len(e.marks) }

// rehearse restores a backup in full. The directory that this leaves may be restored in its turn.
func (e *estate) rehearse(host int) {
	i, b := e.someBackup()
	e.tell("backup %d is rehearsed on host %d, and becomes backup %d", i, host, len(e.backups))
	b.path, b.tried = e.copyOf(b.path), true
	e.look(b.path, host)
	e.noteVisit(host, b)
	e.backups = append(e.backups, b)
}

func (e *estate) move(host int) {
	e.tell("moves to host %d", host)
	e.leftBehind[e.home] = backup{path: e.current, runs: e.runs, tried: true}
	e.current, e.home = e.copyOf(e.current), host
}

// act does one of the things that the manual allows, and then has the current directory serve.
func (e *estate) act() freshness.Findings {
	meanwhile, host := func() {}, e.rand.IntN(len(e.marks))
	switch i, b := e.someBackup(); e.rand.IntN(14) {
	case 0:
		e.backUp()
	case 1:
		e.move(e.otherHost())
	case 2:
		meanwhile = func() { e.rehearse(e.otherHost()) }
	case 3:
		if b.runs < e.servedAt[e.home] {
			e.tell("backup %d is started at home by mistake", i)
			e.engaged(e.copyOf(b.path), e.marks[e.home]).finish()
		}
	case 4:
		e.tell("a copy is tried with a state directory of its own")
		e.engaged(e.copyOf(e.current), e.t.TempDir()).finish()
	case 5:
		if e.alone {
			e.tell("a copy is looked at on host %d", host)
			e.start(e.copyOf(e.current), e.marks[host], false).finish()
		} else {
			e.tell("an empty mount waits on host %d", host)
			e.start(e.t.TempDir(), e.marks[host], true).finish()
		}
	case 6:
		if e.rehearse(host); e.rand.IntN(2) == 0 {
			require.Zero(e.t, e.serve(func() {}).Stale)
		}
		e.move(host)
	case 7:
		if left := e.leftBehind[host]; left.path != "" {
			e.tell("the directory that was left on host %d is looked at, and a copy becomes backup %d", host, len(e.backups))
			e.look(left.path, host)
			e.noteVisit(host, left)
			left.path = e.copyOf(left.path)
			e.backups = append(e.backups, left)
		}
	case 8:
		e.tell("a copy is rehearsed on host %d", host)
		e.look(e.copyOf(e.current), host)
		e.noteVisit(host, backup{runs: e.runs})
	case 9:
		e.tell("backup %d is on trial as the node stops, and becomes backup %d", i, len(e.backups))
		trial := e.open(e.copyOf(b.path), e.t.TempDir())
		e.backups = append(e.backups, backup{trial.path, b.runs, true, b.served})
		defer e.end(trial)
	case 10:
		// A cluster's copy that matches the mark and serves has taken the hub's place there.
		if host := e.otherHost(); e.alone || !b.tried && b.runs != e.servedAt[host] {
			e.tell("backup %d takes requests on host %d, and becomes backup %d", i, host, len(e.backups))
			b = backup{e.copyOf(b.path), b.runs, true, true}
			e.noteVisit(host, b)
			e.backups = append(e.backups, b)
			meanwhile = func() { e.end(e.engaged(b.path, e.marks[host])) }
		}
	case 11:
		e.tell("a copy is declared stale, and rehearsed on host %d", host)
		trial := e.copyOf(e.current)
		require.NoError(e.t, freshness.DeclareStale(trial))
		e.look(trial, host)
		e.visits[host] = append(e.visits[host], e.runs)
	case 12, 13:
		host = e.otherHost()
		e.rehearse(host)
		e.move(host)
	}
	return e.serve(meanwhile)
}

// checkRestores tries a backup on a copy of each host that has served since, or has had only other backups. 0.4.0 noticed all of those.
func (e *estate) checkRestores() {
	i, b := e.someBackup()
	for host, state := range e.marks {
		marked, proved := e.visits[host], e.servedAt[host] > b.runs
		second := len(marked) > 0 && !slices.Contains(marked, b.runs) && e.servedAt[host] != b.runs && !b.tried
		if !proved && !second {
			continue
		}
		if p := e.try(e.copyOf(b.path), e.copyOf(state), false); p != nil {
			require.NotZero(e.t, p.finish().Stale, "backup %d passes on host %d after %q", i, host, e.story)
		} else {
			require.True(e.t, second || b.served, "backup %d is not proved stale on host %d after %q", i, host, e.story)
		}
	}
}

func TestOnlyTheDirectoriesThatHaveFallenBehindAreStale(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			e := newEstate(t, seed)
			e.serve(func() {})
			e.backUp()
			for range 14 {
				require.Zero(t, e.act().Stale, "the current directory is stale after %q", e.story)
				e.checkRestores()
			}
		})
	}
}

// rehearseOnAMatchingMark has a cluster's backup tried out on host 0, which the hub left just after that backup.
func rehearseOnAMatchingMark(t *testing.T) *estate {
	e := newEstate(t, 1)
	e.serve(func() {})
	e.backUp()
	e.move(1)
	e.serve(func() {})
	e.move(2)
	e.serve(func() { e.rehearse(0) })
	return e
}

func TestARehearsalOnAMatchingMarkIsNoRunOfTheHub(t *testing.T) {
	e := rehearseOnAMatchingMark(t)
	require.NotZero(t, e.start(e.backups[1].path, e.marks[1], false).finish().Stale)
}

func TestAHubMovesBackToAHostWhereABackupMatchedTheMark(t *testing.T) {
	e := rehearseOnAMatchingMark(t)
	e.move(0)
	require.Zero(t, e.serve(func() {}).Stale)
}

func TestASecondRestoreOnANewHostIsNoticed(t *testing.T) {
	for seed := range uint64(4) {
		e := newEstate(t, seed)
		for range 2 {
			e.serve(func() {})
			e.backUp()
		}
		e.serve(func() {})
		if seed > 1 {
			require.NoError(t, freshness.DeclareStale(e.backups[0].path))
		}
		e.look(e.backups[0].path, 1)
		require.Nil(t, e.try(e.backups[1].path, e.marks[1], false), "seed %d", seed)
		require.NotZero(t, e.start(e.backups[1].path, e.marks[1], false).finish().Stale, "seed %d", seed)
	}
}

// The new host has the same files as in the last test, where the node had one more run.
func TestAMoveAfterARehearsalWaitsForTheOperator(t *testing.T) {
	e := newEstate(t, 0)
	e.serve(func() {})
	e.backUp()
	e.serve(func() {})
	e.rehearse(1)
	e.move(1)
	for range 2 {
		require.Nil(t, e.try(e.current, e.marks[1], false))
	}
	require.Zero(t, e.serve(func() {}).Stale)
}

func TestASingleMachinesCopyDoesNotStartWhereItsClusterHasIdled(t *testing.T) {
	e := newEstate(t, 0)
	e.serve(func() {})
	e.alone = false
	grown := e.open(e.copyOf(e.current), e.marks[0])
	require.True(t, grown.mark.Write(wal.Position{Segment: 99}, freshness.Cluster{Machines: 3}, false))
	grown.finish()

	dir, err := store.Claim(vfs.Default, e.current, store.Label{Machines: 1})
	require.NoError(t, err)
	defer dir.Close()
	cfg := freshness.Config{Files: vfs.Default, Path: filepath.Join(e.marks[0], "mark"), Alone: true, Random: rand.Uint64, Log: slog.New(slog.DiscardHandler)}
	_, err = wal.OpenAfter(vfs.Default, dir.Log, 200, func([]byte) error { return nil }, func(end wal.Position) error {
		_, err := freshness.Open(cfg, dir, end)
		return err
	})
	require.ErrorContains(t, err, "second hub")
}

func TestAHostWhereTheNodeHasOnlyIdledStillKnowsItsBackups(t *testing.T) {
	for host := range 2 {
		e := newEstate(t, 1)
		e.serve(func() {})
		e.backUp()
		if host != e.home {
			e.serve(func() {})
			e.move(host)
		}
		e.look(e.current, host)
		require.NotZero(t, e.start(e.backups[0].path, e.marks[host], false).finish().Stale, "host %d", host)
	}
}

func TestATrialIsStaleOnAHostWhereACopyOfTheHubHasServed(t *testing.T) {
	e := newEstate(t, 1)
	e.serve(func() {})
	trial := e.engaged(e.copyOf(e.current), t.TempDir())
	e.current = e.copyOf(e.current)
	e.serve(func() {})
	trial.finish()
	require.NotZero(t, e.start(trial.path, e.marks[0], false).finish().Stale)
}

func TestATrialThatOutlastsAMovedNodeIsStaleOnItsHost(t *testing.T) {
	for seed := range uint64(2) {
		e := newEstate(t, seed)
		e.serve(func() {})
		trial := e.open(e.copyOf(e.current), t.TempDir())
		e.move(1)
		e.serve(func() {})
		e.end(trial)
		require.NotZero(t, e.start(trial.path, e.marks[1], false).finish().Stale, "alone: %t", e.alone)
	}
}

func TestACopyOfAStaleDirectoryLetsTheCurrentOneBePutBack(t *testing.T) {
	for seed := range uint64(2) {
		e := newEstate(t, seed)
		e.serve(func() {})
		old := e.copyOf(e.current)
		e.serve(func() {})
		e.engaged(old, e.marks[0]).finish()
		e.engaged(e.copyOf(old), e.marks[0]).finish()
		require.Zero(t, e.serve(func() {}).Stale, "alone: %t", e.alone)
	}
}

func TestOpenBugARunThatCannotWriteItsMarkIsMissedByIt(t *testing.T) {
	h := newHost()
	h.run(t)
	backup := durable(h.data)
	start(t, h.data, vfs.NewCrashableMem(), func(cfg *freshness.Config) { cfg.Path = "" }).finish()
	openbugs.Expect(t, "unlisted-19", host{backup, h.state}.run(t).Stale != 0, "a backup is stale on a host that has run on since")
}
