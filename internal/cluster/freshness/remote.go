package freshness

import (
	"errors"
	"time"
)

// A snapshot of a whole host brings its own mark back, so a machine may also keep a copy of the mark on another host. That copy
// can be old or absent, so it only ever accuses: a start is judged by it if that is worse than by the local mark. The copy is
// made only once the directory serves, so that a rehearsal which stays out of its peers' reach leaves it alone.

// Remote is what a start has learnt of the remote mark.
type Remote struct {
	// Heard says that its keeper has answered. If not, the answer goes to JudgeLate.
	Heard bool
	// Data is what Export returned, or empty if there is no mark. The caller has authenticated it.
	Data []byte
	// Advances, if set, watches the mark for a while, and reports whether some machine is still storing it.
	Advances func() bool
}

// The exported mark is the Unix time of its making in nanoseconds, as a u64, and a slot.
const exportedSize = 8 + slotSize

// Export returns the mark for another host to keep, or nil while the directory has served nobody.
func (m *Mark) Export() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.idle.Load() || m.last.interlude.open {
		return nil
	}
	return append(le.AppendUint64(nil, uint64(time.Now().UnixNano())), m.last.appendTo(nil)...)
}

func parseExported(data []byte) (r record, written time.Time, ok bool) {
	if len(data) < exportedSize {
		return r, written, false
	}
	r, ok = parseSlot((*[slotSize]byte)(data[8:]))
	return r, time.Unix(0, int64(le.Uint64(data))), ok
}

// preferRemote puts the remote mark in the place of the local one, if it accuses the directory of more.
// The mark is watched only with a sign of a copy, so a vault that replays a directory's own marks cannot stop its plain restart.
func (m *Mark) preferRemote(cfg Config, h *history, here point) error {
	if cfg.Remote == nil {
		return nil
	}
	remote, written, ok := parseExported(cfg.Remote.Data)
	if !ok {
		return nil
	}
	found, local := weigh(h, m.served, here, &remote, written, cfg.Alone), weigh(h, m.served, here, &m.last, m.written, cfg.Alone)
	// A quiet machine's log stands still, so its mark does not accuse a recent copy.
	mayBeCopy := found > missing || local >= missing || cfg.KnownStale || h.Imprint != m.dir.Imprint()
	if mayBeCopy && !cfg.Unused && cfg.Remote.Advances != nil && cfg.Remote.Advances() { // A cluster's new disk may replace one that hangs.
		return ErrRunning
	}
	if found > max(local, missing) {
		cfg.Log.Warn("the freshness mark in the vault knows of a later run than this host's does")
		m.last, m.written = remote, written
	}
	return nil
}

// ErrRunning refuses a start, as ErrUndecided does. The copy would replace the other's mark, and have its peers close their channels.
var ErrRunning = errors.New("another copy of this machine is running, and keeps its freshness mark in the vault; stop that one first, " +
	"or to rehearse a restore, remove the [vault] settings and use a host that can reach no peer")

// start is a directory as Open left it.
type start struct {
	history history
	served  served
	here    point
}

// ErrStale stops a machine that the remote mark has proved stale since its start.
var ErrStale = errors.New("the freshness mark in the vault proves that this data directory is an old copy; start it again, and it will catch up or halt for a recovery")

// JudgeLate takes the remote mark that a start did not get. If that proves the directory stale as it was then, the next
// start will find it so, and the result is ErrStale. It must come before the first Export is stored.
func (m *Mark) JudgeLate(data []byte) error {
	remote, written, ok := parseExported(data)
	if !ok {
		return nil
	}
	switch weigh(&m.start.history, m.start.served, m.start.here, &remote, written, false) {
	case undecided:
		m.log.Error("the freshness mark in the vault is that of another copy of this node; if this one is a backup, stop it and run spliced recover --declare-stale")
	case stale:
		m.saving.Lock()
		defer m.saving.Unlock()
		return errors.Join(ErrStale, declaration{stale: true}.save(m.dir))
	}
	return nil
}
