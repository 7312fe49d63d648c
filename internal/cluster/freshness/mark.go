// Package freshness finds out whether a data directory is stale, that is, restored from a backup or snapshot.
//
// No disk can show that it is old, so a machine records how far its log has got in a mark outside the directory. A mark
// that is ahead of the log, or is that of a copy which went on from this one and served, proves the directory stale. A missing mark is
// only a sign of a restore. A mark that matches proves nothing, since a snapshot of the whole host has one: see remote.go. If another copy's mark
// fits both a move and a restore, the start is refused until the operator says which it is.
//
// The mark is always written after what it speaks of is durable, so no crash can make a sound directory look stale.
// A mark that cannot be read or written stops nothing. See journal/freshness-mark.md.
package freshness

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

// Findings is what the starts on a directory have found. Each number is zero at first, takes a new random value at each
// start that makes the finding, and keeps it at the others. So a crash just after a finding does not lose it.
type Findings struct {
	// Stale changes when the directory is proved stale, and Missing when its mark is not there.
	Stale, Missing uint64
}

// Cluster is what the mark remembers of the other machines, since a stale directory may not know that they exist.
type Cluster struct {
	// Machines is how many the node has had.
	Machines int
	// Drained says that the operator has begun to move this machine's groups to others.
	Drained bool
}

// Config says where the mark is, and what else is known at a start.
type Config struct {
	Files vfs.FS
	// Path is empty on a host that has no place for a mark.
	Path string
	// KnownEmpty says that a directory with no log is no surprise, because it will be rebuilt from the seed or from other machines.
	KnownEmpty bool
	// Unused says that a log which has been begun has never had an entry, and so counts as none.
	Unused bool
	// KnownStale says that another witness has proved the directory stale.
	KnownStale bool
	// Lazy has a directory that is new to this mark leave it alone until Take.
	Lazy bool
	// Alone says that the directory is that of a single machine.
	Alone bool
	// Unattended says that there is no operator to ask, so that a directory is stale where it would be undecided.
	Unattended bool
	// Remote is nil on a machine that keeps no copy of its mark on another host.
	Remote *Remote
	Random func() uint64
	Log    *slog.Logger
}

// Mark is one machine's.
type Mark struct {
	// Found is as the start left it.
	Found Findings
	// Remembered is what the mark said at the start.
	Remembered Cluster
	// Displaces says that Accept had yet to be called then.
	Displaces bool

	dir *store.Directory
	// written is when the mark that the start found was last written.
	written time.Time
	// saving is held while a file of the directory is changed.
	saving sync.Mutex
	served served
	// past is the history's.
	past  []point
	start start

	mu      sync.Mutex
	log     *slog.Logger
	file    *file // nil while no mark can be kept
	late    *lateMark
	last    record
	failing bool
	// adopt is set until the mark is this directory's. It records that it is.
	adopt func() error
	// idle says that the mark is not to be written yet.
	idle  atomic.Bool
	serve sync.Once
}

// ErrUndecided refuses a start. It leaves the mark and the directory's findings as they were.
var ErrUndecided = errors.New("another copy of the node has run on this host, so this data directory may be the current one or an old backup; " +
	"if the node last served on this very directory, and it has only been moved or put back, run spliced recover --declare-current; " +
	"if it is a backup, run spliced recover --declare-stale; then start it again")

var (
	errNoPlace = errors.New("this host has no state directory; set state_dir")
	errIdle    = errors.New("the node has served nobody yet")
	// The other machines cannot stop a single one, as they stop an old directory of their own cluster.
	errWasCluster = errors.New("this is the directory of a single machine, but the node that last ran on this host was a cluster, so it could run as a second hub; " +
		"put this machine's present directory back, or if all the other machines are stopped for good, run spliced recover --declare-stale")
)

// Open judges a directory by its mark, stores the finding in the directory, and only then makes the mark agree. The
// log must not have begun a new segment, which would pass for progress if this start died. Only the directory can make it fail.
func Open(cfg Config, dir *store.Directory, end wal.Position) (*Mark, error) {
	h, last, declared, err := load(dir)
	if err != nil {
		return nil, err
	}
	cfg.KnownStale = cfg.KnownStale || declared.stale
	m := &Mark{log: cfg.Log, dir: dir, served: last}
	unopened := m.open(cfg)
	if unopened != nil {
		m.fail(unopened)
	}
	judged := m.last
	if err := m.reconcile(cfg, &h, end, declared.current != nil && *declared.current == dir.Imprint()); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	if declared != (declaration{}) {
		if err := (declaration{}).save(dir); err != nil {
			return nil, errors.Join(err, m.Close())
		}
	}
	if mayPass(unopened) {
		m.late = &lateMark{files: cfg.Files, path: cfg.Path, judged: judged, history: h}
	}
	m.start = start{h, m.served, point{h.Lineage, end}}
	m.Found, m.Remembered, m.Displaces = h.Findings, m.last.cluster, m.last.superseded != point{} || m.last.interlude.word == disputed
	return m, nil
}

// Verify refuses the damage that Open would. It changes nothing, so it can precede the opening of the store.
func Verify(dir *store.Directory) error {
	_, _, _, err := load(dir)
	return err
}

func load(dir *store.Directory) (h history, last served, declared declaration, err error) {
	optional := func(name string, into any) error {
		if err := dir.Load(name, into); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	err = cmp.Or(optional(historyFile, &h), optional(servedFile, &last), optional(staleFile, &declared.stale), optional(currentFile, &declared.current))
	if err == nil && last.HasHistory && h.Lineage == 0 { // Without it, the directory would not know its own mark.
		err = fmt.Errorf("%w: its %s file is gone", wal.ErrCorrupt, historyFile)
	}
	return h, last, declared, err
}

// open reads the mark even if it cannot be written.
func (m *Mark) open(cfg Config) (err error) {
	if cfg.Path == "" {
		return errNoPlace
	}
	if info, err := cfg.Files.Stat(cfg.Path); err == nil {
		m.written = info.ModTime()
	}
	f, unwritable := openFile(cfg.Files, cfg.Path)
	m.last, err = readRecord(cfg.Files, cfg.Path)
	switch {
	case unwritable != nil:
		return unwritable
	case err != nil:
		return errors.Join(err, f.Close())
	}
	m.file, f.sequence = f, m.last.sequence
	return nil
}

// weigh returns what a mark shows. Where a cluster has run, it makes no difference to a single machine whether that served.
func weigh(h *history, s served, here point, mark *record, written time.Time, alone bool) verdict {
	if s.succeeds(written) {
		return h.judge(here.End, mark.standing, missing)
	}
	found := h.judge(here.End, mark.standing, mark.forebears.judge(*s.Origin))
	if i := mark.interlude; found >= undecided && i.open && (!alone || mark.cluster.Machines <= 1) {
		return i.judge(h, here, *s.Origin, mark)
	}
	return found
}

func (m *Mark) reconcile(cfg Config, h *history, end wal.Position, declaredCurrent bool) error {
	dir, here := m.dir, point{h.Lineage, end}
	m.served.Origin = cmp.Or(m.served.Origin, &here)
	if err := m.preferRemote(cfg, h, here); err != nil {
		return err
	}
	wasCluster := cfg.Alone && m.last.cluster.Machines > 1
	excused := cfg.KnownEmpty && (end == wal.Position{} || cfg.Unused)
	found := weigh(h, m.served, here, &m.last, m.written, cfg.Alone)
	switch {
	case found != undecided:
	case declaredCurrent && !cfg.KnownStale:
		found = missing
	case excused, cfg.KnownStale, cfg.Unattended, h.Stale != 0 && !m.served.Succeeds.IsZero(): // The last has no channel left to save.
		found = stale
	case wasCluster:
		return fmt.Errorf("%w; that copy was a cluster, so first make sure that all its machines are stopped for good", ErrUndecided)
	default:
		return ErrUndecided
	}
	byThisMark := found == stale && !excused
	switch {
	case byThisMark && wasCluster && !cfg.KnownStale && h.Lineage != 0: // A restore by init has none.
		return errWasCluster
	case excused:
	case byThisMark || cfg.KnownStale:
		found, h.Stale = stale, cfg.Random()|1
		m.log.Error("the data directory is stale: this machine has run on a newer copy of it", "mark", cfg.Path)
	case found == missing:
		h.Missing = cfg.Random() | 1
		m.log.Warn("this host has no freshness mark for the data directory, so that has been moved or restored", "mark", cfg.Path)
	}
	// A run that leaves no mark, or has not seen one, could otherwise carry an old copy of the lineage past the mark of the true one.
	unwitnessed := h.Marked && m.file == nil || cfg.Remote != nil && !cfg.Remote.Heard
	copied, wroteMark := h.Imprint != dir.Imprint(), m.last.Lineage == h.Lineage
	// A cluster's copy that matches the mark keeps its lineage, so that positions and not dates judge the backups from before it.
	branches := found != unremarkable || h.Lineage == 0 || unwitnessed || cfg.Lazy && copied
	if branches {
		h.branch(cfg.Random()|1, end, &m.last, found)
	}
	if copied || branches {
		h.Imprint = dir.Imprint()
		if err := dir.Save(historyFile, h); err != nil {
			return err
		}
	}
	m.past = h.Past
	m.joinInterlude(found != stale, copied, wroteMark)
	if cfg.KnownStale && !byThisMark {
		m.last.interlude.word = cmp.Or(m.last.interlude.word, disputed)
	}
	if excused || byThisMark || cfg.KnownStale { // It knows that it lacks what came before, so no earlier mark is news.
		m.served.Succeeds = time.Now()
	}
	// A cluster's empty directory may join some groups and wait in others, for which the disk that it stands in for is still current.
	if byThisMark || cfg.Unused && m.last.Lineage != h.Lineage && m.last.Lineage != 0 {
		m.last.superseded = cmp.Or(m.last.superseded, m.last.point)
	} else if !wroteMark {
		m.last.superseded = point{}
	}
	if cfg.Alone {
		m.last.cluster = Cluster{}
	}
	// Only a founder that finds no mark is known to stand in for no other disk.
	foreign := m.last.Lineage != h.Lineage && (m.last.Lineage != 0 || !cfg.Unused || cfg.KnownEmpty)
	m.last.Lineage, m.last.End = h.Lineage, end
	if !h.Marked {
		m.adopt = func() error { return m.amend(func(h *history) { h.Marked = true }) }
	}
	m.idle.Store(true)
	waits := cfg.Lazy && foreign && !byThisMark // which must record whom it has superseded
	m.served.HasHistory = m.served.HasHistory || !waits
	m.saveServed()
	if waits {
		return nil
	}
	return m.Take()
}

// Take makes the mark this directory's. Only the data directory can make it fail.
func (m *Mark) Take() error {
	if !m.idle.Load() {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.idle.Load() {
		return nil
	}
	err := m.put()
	if err == nil {
		err = m.file.Sync() // which keeps its date through a power cut
	}
	m.idle.Store(false)
	if err == nil && m.adopt != nil {
		return m.adopt()
	}
	return nil
}

// Advance records that the log is durable up to a position, and reports whether the mark now is.
func (m *Mark) Advance(end wal.Position) (durable bool) {
	return m.update(func(r *record) { r.End = end }) == nil
}

// Write is Advance for a machine of a cluster. With accept, it does the work of Accept too.
func (m *Mark) Write(end wal.Position, cluster Cluster, accept bool) (durable bool) {
	return m.update(func(r *record) {
		r.End, r.cluster = end, cluster
		if accept {
			m.accept(r)
		}
	}) == nil
}

// Accept must succeed before a node signs anything on a stale directory. Until then the directory that
// it displaced is still current, and if that is put back it only counts as moved.
func (m *Mark) Accept() error {
	err := errors.Join(m.Take(), m.update(m.accept))
	if errors.Is(err, errNoPlace) {
		return nil
	}
	return err
}

func (m *Mark) update(change func(*record)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.last)
	if m.idle.Load() {
		return errIdle
	}
	if m.late != nil {
		return m.putLate()
	}
	return m.put()
}

func (m *Mark) put() error {
	if m.file == nil {
		return errNoPlace
	}
	if err := m.file.put(m.last); err != nil {
		m.fail(err)
		return err
	}
	m.failing = false
	return nil
}

func (m *Mark) fail(err error) {
	if !m.failing {
		m.log.Warn("cannot keep the freshness mark, so a later restore from a stale backup may go unproved", "error", err)
	}
	m.failing = true
}

// Close leaves the mark for the next start.
func (m *Mark) Close() error {
	m.serve.Do(func() {}) // A late request must write nothing in a directory that is no longer locked.
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.late = nil; m.file == nil {
		return nil
	}
	return m.file.Close()
}

// amend changes what is stored, and not what the start saw, so that no late change brings back a finding.
func (m *Mark) amend(change func(*history)) error {
	m.saving.Lock()
	defer m.saving.Unlock()
	var h history
	if err := m.dir.Load(historyFile, &h); err != nil {
		return err
	}
	change(&h)
	return m.dir.Save(historyFile, h)
}

// Clear drops the directory's findings, once it has caught up from other machines.
func (m *Mark) Clear() error { return m.amend(func(h *history) { h.Findings = Findings{} }) }

// Clear is Mark.Clear for a directory that has no Mark open.
func Clear(dir *store.Directory) error {
	var h history
	if err := dir.Load(historyFile, &h); err != nil || h.Findings == (Findings{}) {
		return err
	}
	h.Findings = Findings{}
	return dir.Save(historyFile, h)
}
