package core_test

import (
	"bytes"
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/replica/lastword"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

// machine is what outlasts a crash.
type machine struct {
	*world
	number int
	disk   *vfs.MemFS
	backup *vfs.MemFS
	// copied says that each start finds the disk to be a copy.
	copied bool
	// memory, if set, is the host's. It outlasts a crash, which is then the process's alone.
	memory *vfs.MemFS
	// state, if set, is the host's state directory, which holds the freshness mark.
	state  *vfs.MemFS
	flush  time.Duration // the longest that a flush takes
	job    time.Duration // and a job of the store, if not 50 ms
	frozen time.Time     // until when
	life   *life
}

// life is one run of a machine's process: a Core over the real log and store, in simulated time.
type life struct {
	*machine
	core          *core.Core
	dir           *store.Directory
	db            *store.DB
	log           *wal.Log
	mark          *freshness.Mark
	leaders       map[core.GroupID]int
	inputs        []core.Input
	wake          time.Time
	jobs          []func() error
	flushing      bool
	flushBegan    time.Time
	checkpointing bool
	killed        bool
}

func (m *machine) claim(founder bool) *store.Directory {
	dir, err := store.Claim(m.disk, "/data", store.Label{Machine: m.number, Machines: m.founders, Founder: founder})
	require.NoError(m.t, err)
	return dir
}

func (m *machine) start() {
	if m.life != nil {
		return
	}
	l := &life{machine: m, dir: m.claim(false), leaders: map[core.GroupID]int{}}
	m.life = l
	var err error
	l.db, err = store.Open(m.disk, l.dir.State, 8<<20)
	require.NoError(m.t, err)
	cfg := core.Config{
		Self: m.number, Machines: m.founders, Founder: l.dir.Founder, Copied: m.copied,
		RetainBytes: m.retain, DB: l.db, Outside: l, Log: slog.New(m.world),
		Digest: func(rows *store.Pinned, done func(core.Digest, bool)) { done(digestOf(rows)) },
	}
	for i := range cfg.Seed {
		cfg.Seed[i] = byte(m.rand.Uint32())
	}
	if m.threaded {
		l.addThreads(&cfg)
	}
	l.core = core.New(cfg)
	l.core.Grow(len(m.machines))
	for other := range 8 {
		l.core.SetStopped(other, m.hasty)
	}
	var word *lastword.Word
	l.log, err = wal.OpenAfter(l.logDisk(), l.dir.Log, 16<<10, func(record []byte) error {
		change, err := core.DecodeChange(record)
		require.NoError(m.t, err)
		return l.core.Replay(change)
	}, func(end wal.Position) (err error) {
		if m.state != nil {
			l.openMark(end)
		}
		if m.memory != nil {
			word, err = lastword.Read(m.memory, "/word", l.dir, end)
		}
		return err
	})
	require.NoError(m.t, err)
	if l.mark != nil {
		l.log.Watch(func(end wal.Position) { l.mark.Advance(end) })
	}
	if word != nil {
		word.Uptime = func() time.Duration { return time.Duration(m.now.UnixNano()) }
		require.NoError(m.t, word.Begin(l.log, m.rand.Uint64()|1, func(err error) { m.t.Fatal(err) }))
		l.core.SetLastWord(word)
	}
	for _, truth := range m.groups {
		l.core.Add(truth.id, truth.start)
	}
	l.wakeAt(m.now)
}

func (l *life) openMark(end wal.Position) {
	var err error
	cfg := freshness.Config{Files: l.state, Path: "/mark", KnownEmpty: !l.dir.Founder, Random: l.rand.Uint64, Log: slog.New(slog.DiscardHandler)}
	l.mark, err = freshness.Open(cfg, l.dir, end)
	require.NoError(l.t, err)
	l.mark.Serve()
	l.core.Stale = l.mark.Found.Stale != 0
	l.core.Copied = l.core.Copied || l.mark.Found != freshness.Findings{}
}

// crash cuts the power.
func (m *machine) crash() {
	if l := m.life; l != nil {
		m.disk, m.life = m.disk.CrashClone(vfs.CrashCloneCfg{}), nil
		if m.state != nil {
			m.state = m.state.CrashClone(vfs.CrashCloneCfg{})
		}
		l.core.SetLastWord(nil) // A crash writes nothing more.
		l.core.Close()
		require.NoError(m.t, l.db.Close())
	}
}

// stop ends the process in good order, as it does itself when a flush fails.
func (m *machine) stop() {
	if l := m.life; l != nil {
		l.core.Close()
		m.crash()
	}
}

// after runs f later, if the process is alive by then, and not before it thaws.
func (l *life) after(d time.Duration, f func()) {
	l.world.after(d, func() {
		switch {
		case l.life != l:
		case l.now.Before(l.frozen):
			l.after(l.frozen.Sub(l.now), f)
		default:
			f()
		}
	})
}

func (l *life) wakeAt(at time.Time) {
	if !l.wake.IsZero() && !at.Before(l.wake) {
		return
	}
	l.wake = at
	l.after(at.Sub(l.now), func() {
		if l.wake.Equal(at) {
			l.wake = time.Time{}
			l.turn()
		}
	})
}

func (l *life) turn() {
	for _, other := range l.machines {
		l.core.SetReach(other.number, l.reach(other))
	}
	inputs := l.inputs
	l.inputs = nil
	for _, input := range inputs {
		input.Enter(l.core)
	}
	if wake := l.core.Run(l.now); !wake.IsZero() {
		l.wakeAt(wake)
	}
	if err := l.core.Err(); err != nil {
		if l.onFailure == nil {
			l.t.Fatal(err)
		}
		l.onFailure(l.number, err)
		l.crash()
		return
	}
	all := l.core.Status()
	l.observe(l.number, all)
	if l.mark != nil && l.mark.Found != (freshness.Findings{}) && !slices.ContainsFunc(all, outsideRaft) {
		require.NoError(l.t, freshness.Clear(l.dir))
		l.mark.Found = freshness.Findings{}
	}
}

func (l *life) Resume(input core.Input) {
	l.inputs = append(l.inputs, input)
	l.wakeAt(l.now.Add(l.upTo(time.Millisecond)))
}

func (l *life) Submit(id core.GroupID, event any) {
	l.Resume(core.Routine(func(c *core.Core) { c.Submit(id, event) }))
}

func (l *life) Append(records [][]byte, flushed func()) {
	l.log.Append(records, flushed)
	if l.flushing {
		return
	}
	l.flushing, l.flushBegan = true, l.now
	l.after(l.flush/2+l.upTo(l.flush/2), func() {
		l.flushing = false
		segment := l.log.Segment()
		require.NoError(l.t, l.log.Flush())
		if l.log.Segment() != segment && !l.checkpointing {
			l.checkpoint()
		}
	})
}

func (l *life) checkpoint() {
	l.checkpointing = true
	segment := l.log.Segment()
	sync := func() {
		require.NoError(l.t, l.db.Sync())
		l.after(l.upTo(100*time.Millisecond), func() {
			require.NoError(l.t, l.log.DropBefore(segment))
			l.checkpointing = false
			l.seen["checkpoints"]++
		})
	}
	l.Resume(core.Chore(func(c *core.Core) { c.Checkpoint(func() { l.after(l.upTo(100*time.Millisecond), sync) }) }))
}

func (l *life) Background(job func() error) {
	l.jobs = append(l.jobs, job)
	l.after(l.upTo(cmp.Or(l.job, 50*time.Millisecond)), func() {
		require.NoError(l.t, l.jobs[0]())
		l.jobs = l.jobs[1:]
	})
}

func (l *life) Send(to int, packets [][]byte) {
	for _, packet := range packets {
		l.transmit(l.number, to, bytes.Clone(packet))
	}
}

func (l *life) SetLeader(id core.GroupID, machine int) { l.leaders[id] = machine }

func (l *life) Leader(id core.GroupID) (int, bool) {
	machine, ok := l.leaders[id]
	return machine, ok && machine != core.Nobody
}

// reach stands in for the Host's gossip, without its delays.
func (l *life) reach(other *machine) core.Reach {
	out, back := l.cut[[2]int{l.number, other.number}], l.cut[[2]int{other.number, l.number}]
	switch {
	case other.life == nil || out && back:
		return core.Gone
	case out || back || l.now.Before(other.frozen):
		return core.Doubtful
	}
	return core.Answering
}
