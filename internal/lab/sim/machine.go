package sim

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/keeper/shipping"
)

// disk is what outlasts a crash: the flushed log, and the checkpoints in the real store.
type disk struct {
	log     [][]byte
	fs      *vfs.MemFS
	founder bool
	// channels are those that a copy has stored.
	channels []*end
}

// machine is one of a node's computers.
type machine struct {
	*node
	number int
	disk   disk
	db     *store.DB
	// backup is a recent copy of its disk, and ancient one from long before the storm.
	backup, ancient *disk
	life            *life // nil while it is down
	server          server
	estimator       estimator

	flush  time.Duration // the longest that a flush takes
	skew   time.Duration // its clock's error
	frozen time.Duration // until when
	// crashed is the last life's Core, which is closed only once its turn is over.
	crashed *core.Core
	cutOff  time.Duration // from all other machines and nodes, until when
	// upset is when its clock last jumped or it last thawed. No deadline across that can be kept.
	upset time.Duration
	// downUntil keeps it from starting.
	downUntil time.Duration
	// refuses says that only its process has died, so that its host tells callers so. sidelined says that
	// the others have had time to arrange to do without it.
	refuses, sidelined bool
	// copied and stale are what a hub machine finds out about its disk when it starts, until it has caught up.
	copied, stale bool
	// replaced says that its disk has been wiped or rolled back, until then too.
	replaced bool
	started  time.Duration

	// claim is a phone's at its vault. One that is superseded is no longer among its node's machines, and one that is retired never runs again.
	claim               shipping.Claim
	superseded, retired bool
	// copyMark is not zero on a copy of a phone's directory that shows as one.
	copyMark     uint64
	supersededAt time.Duration
	// vaultless keeps this device alone from the vault.
	vaultless bool
}

func (m *machine) String() string {
	if m.superseded {
		return m.name + "/old"
	}
	if len(m.machines) == 1 {
		return m.name
	}
	return fmt.Sprintf("%s/%d", m.name, m.number)
}

// mount gives a machine that is down another disk.
func (m *machine) mount(d disk) {
	m.dispose()
	db, err := store.Open(d.fs, "state", 1<<20)
	m.must(err)
	m.disk, m.db = d, db
}

func (m *machine) dispose() {
	if l := m.life; l != nil {
		m.life = nil
		l.core.Close()
	}
	if m.crashed != nil {
		m.crashed.Close() // It may still be reading a snapshot for another machine.
	}
	if db := m.db; db != nil {
		m.db = nil
		_ = db.Close() // nothing reads it again
	}
}

func (m *machine) takeBackup() { m.backup = m.copyDisk() }

func (m *machine) copyDisk() *disk {
	m.must(m.db.Sync())
	return &disk{
		log: slices.Clip(m.disk.log), fs: m.disk.fs.CrashClone(vfs.CrashCloneCfg{}), founder: m.disk.founder,
		channels: where(m.allEnds(), func(e *end) bool { return e.stored != nil }),
	}
}

// life is one run of a machine's process. It is its Core's Outside.
type life struct {
	*machine
	core    *core.Core
	shipper *shipping.Shipper // nil without a vault
	leaders map[group.Index]int
	// promoted is when it last began to lead a group.
	promoted time.Duration
	terms    map[group.Index]uint64
	inputs   []core.Input
	wake     time.Duration // of the next turn, or -1

	watch watch
	unfit bool
	// refused has the other machines whose ports refuse connections, and needed the channels that keep a phone awake.
	refused     [3]bool
	reach       [3]core.Reach
	needed      map[ln.ShortID]bool
	startHeight int32
	// slept counts the blocks that were found while it was suspended.
	slept int32

	unflushed []write
	jobs      []func() error

	// told has what this process has learnt about each channel's commitments, which its disk may not know.
	told map[*end]word

	links map[*node]*link
	keeps map[*node]bool
	asked []*request
}

type write struct {
	records [][]byte
	changes []*core.Change
	flushed func()
}

func (l *life) alive() bool { return l.life == l }

func (m *machine) start() {
	if m.life != nil || m.superseded && m.now < m.downUntil {
		return
	}
	if m.server.silent() || m.now < m.downUntil {
		m.after(pollEvery, func() {
			if !m.gone {
				m.start()
			}
		})
		return
	}
	m.say(m, "starts")
	l := &life{
		machine: m, wake: -1, startHeight: m.chain.Tip().Height, leaders: map[group.Index]int{}, terms: map[group.Index]uint64{},
		links: map[*node]*link{}, keeps: map[*node]bool{}, told: map[*end]word{}, needed: map[ln.ShortID]bool{},
	}
	l.core = core.New(core.Config{
		Self: m.number, Machines: len(m.machines), Founder: m.disk.founder, Copied: m.copied, Stale: m.stale, Seed: m.secret(),
		Threads:     1 + m.number,
		RetainBytes: pick(m.world, 4<<10, 1<<20), DB: m.db, Outside: l, Log: slog.New(logger{l}),
	})
	m.life, m.sidelined, m.started, m.hindered.stirred = l, false, m.now, m.now
	l.startWatch()
	for _, record := range m.disk.log {
		change, err := core.DecodeChange(record)
		m.must(err)
		m.must(l.core.Replay(change))
	}
	for index := range m.groups() {
		l.core.Add(core.GroupID{Index: index}, l.vaulted(l.app(index)))
	}
	l.watchForBreaches()
	l.wakeAt(m.now)
	l.later(m.around(checkpointEvery), l.checkpoint)
}

// crash cuts the power, even in the middle of a turn: nothing more leaves the machine. Any prefix of
// the writes under way may have reached the disk.
func (m *machine) crash() {
	l := m.life
	if l == nil {
		return
	}
	kept := m.rand.IntN(len(l.unflushed) + 1)
	m.say(m, "CRASHES, and loses %d of %d unflushed writes", len(l.unflushed)-kept, len(l.unflushed))
	m.count("crashes")
	m.counts["writes lost in crashes"] += len(l.unflushed) - kept
	m.life, m.frozen, m.refuses, m.hindered.stirred = nil, 0, m.oneIn(2), m.now
	l.persist(l.unflushed[:kept])
	m.crashed = l.core
	m.after(0, l.core.Close)
	l.severAll()
	for _, r := range l.asked {
		m.repeat(r)
	}
}

// later runs f after d, if the process is alive by then, and not before it thaws.
func (l *life) later(d time.Duration, f func()) {
	l.after(d, func() {
		switch {
		case !l.alive():
		case l.asleep():
			l.pocket.due = append(l.pocket.due, func() { l.later(0, f) })
		case l.now < l.frozen:
			l.later(l.frozen-l.now, f)
		default:
			f()
		}
	})
}

func (l *life) wakeAt(at time.Duration) {
	if l.wake >= 0 && l.wake <= at {
		return
	}
	l.wake = at
	l.later(at-l.now, func() {
		if l.wake == at {
			l.wake = -1
			l.turn()
		}
	})
}

func (l *life) turn() {
	l.readDisks() // A leader may commit, act and step down within one turn.
	inputs := l.inputs
	l.inputs = nil
	for _, input := range inputs {
		input.Enter(l.core)
	}
	zero := epoch.Add(l.skew)
	if wake := l.core.Run(zero.Add(l.now)); !wake.IsZero() {
		l.wakeAt(max(wake.Sub(zero), l.now))
	}
	if err := l.core.Err(); err != nil {
		l.fail("%v stopped: %v", l, err)
	}
	l.readDisks()
}

// Resume implements core.Outside. The delay lets inputs gather, so that Steps come in all sizes.
func (l *life) Resume(input core.Input) {
	l.inputs = append(l.inputs, input)
	l.wakeAt(l.now + l.upTo(l.sluggish))
}

// Submit implements core.Outside.
func (l *life) Submit(id core.GroupID, event any) {
	l.Resume(core.Do(func(c *core.Core) { c.Submit(id, event) }))
}

// Append implements core.Outside, with group commit.
func (l *life) Append(records [][]byte, flushed func()) {
	if !l.alive() {
		return
	}
	w := write{records: copyAll(records), flushed: flushed}
	for _, record := range records {
		l.note(record)
		change, err := core.DecodeChange(record)
		l.must(err)
		l.terms[change.Index] = change.Term
		l.history(change.Index).proposed(change)
		l.network.noteRecord(l, change)
		l.noteMoveRecord(change)
		w.changes = append(w.changes, change)
	}
	if l.hasty {
		w.flushed = func() {}
		flushed()
	}
	l.unflushed = append(l.unflushed, w)
	if len(l.unflushed) == 1 {
		l.later(l.between(l.flush/2, l.flush), l.flushLog)
	}
}

// copyAll copies what a Core has only lent.
func copyAll(lent [][]byte) (own [][]byte) {
	for _, part := range lent {
		own = append(own, slices.Clone(part))
	}
	return own
}

func (l *life) flushLog() {
	writes := l.unflushed
	l.unflushed = nil
	l.persist(writes)
	for _, w := range writes {
		w.flushed()
	}
}

func (l *life) persist(writes []write) {
	for _, w := range writes {
		l.disk.log = append(l.disk.log, w.records...)
		for _, change := range w.changes {
			l.history(change.Index).flushed(l.number, change)
		}
	}
}

// Background implements core.Outside. What a job stores is durable at once, and the log with it.
func (l *life) Background(job func() error) {
	l.jobs = append(l.jobs, job)
	l.later(l.upTo(50*ms), func() {
		l.flushLog()
		l.must(l.jobs[0]())
		l.jobs = l.jobs[1:]
		for index := range l.groups() {
			if _, mark := l.db.Group(uint64(index)); mark != nil {
				change, err := core.DecodeChange(mark)
				l.must(err)
				l.history(index).flushed(l.number, change)
			}
		}
	})
}

const checkpointEvery = 25 * time.Second

func (l *life) checkpoint() {
	l.Resume(core.Do(func(c *core.Core) {
		covered := len(l.disk.log)
		c.Checkpoint(func() {
			if l.alive() {
				l.disk.log = l.disk.log[covered:]
				l.later(l.around(checkpointEvery), l.checkpoint)
			}
		})
	}))
}

// SetLeader implements core.Outside.
func (l *life) SetLeader(id core.GroupID, machine int) {
	if machine == l.number && !l.leads(id.Index) {
		l.promoted = l.now
	}
	l.leaders[id.Index] = machine
}

// Leader implements core.Outside.
func (l *life) Leader(id core.GroupID) (int, bool) {
	machine, ok := l.leaders[id.Index]
	return machine, ok && machine != core.Nobody
}

// leads reports whether the group's App runs here, even if others have replaced it.
func (l *life) leads(index group.Index) bool {
	machine, ok := l.leaders[index]
	return ok && machine == l.number
}

// replaced reports whether another machine leads a group in a later term.
func (l *life) replaced(index group.Index) bool {
	return slices.ContainsFunc(l.machines, func(m *machine) bool {
		return m.life != nil && m.life.leads(index) && m.life.terms[index] > l.terms[index]
	})
}

// whole reports whether the machine is up, and has caught up in every group.
func (m *machine) whole() bool {
	return m.life != nil && !slices.ContainsFunc(m.life.core.Status(), func(s core.Status) bool { return s.Reason != "" })
}

// mesh is the network between the hub's machines.
type mesh struct {
	cut [3][3]time.Duration // one way, until when
	// Until lossy, some packets are lost, some repeated and some very late.
	lossy time.Duration
}

// Send implements core.Outside.
func (l *life) Send(to int, packets [][]byte) {
	other := l.machines[to]
	if !l.alive() || l.now < max(l.mesh.cut[l.number][to], l.cutOff, other.cutOff) {
		return
	}
	packets = copyAll(packets)
	for _, packet := range packets {
		l.note(packet)
	}
	deliver := func() {
		if other.life != nil {
			other.life.Resume(core.Do(func(c *core.Core) {
				for _, packet := range packets {
					lent := slices.Clone(packet)
					c.Receive(l.number, lent)
					clear(lent) // A Host uses its memory again.
				}
			}))
		}
	}
	if l.now >= l.mesh.lossy {
		l.after(ms, deliver)
		return
	}
	if !l.oneIn(6) {
		l.after(l.upTo(20*ms), deliver)
	}
	if l.oneIn(6) {
		l.after(l.upTo(4*time.Second), deliver)
	}
}
