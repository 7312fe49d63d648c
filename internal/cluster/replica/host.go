// Package replica runs a machine's groups: it stores and replicates their records, elects their
// leaders, and runs each leader's App behind the gate.
//
// The logic is in package core. This one gives it goroutines, a clock, a disk and a network.
package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/replica/lastword"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/sys/bell"
	"harborlane.example/spliced/internal/sys/workers"
)

type (
	// GroupID names a group. Its Node tells apart nodes that share a Host, and is otherwise 0.
	GroupID = core.GroupID
	// GroupStatus is this machine's view of a group.
	GroupStatus = core.Status
)

// Host is one machine. Its methods may be called from any goroutine, but those that wait must not
// be called from an App.
type Host struct {
	cfg        Config
	disk       *store.WatchedFS
	dir        *store.Directory
	db         *store.DB
	log        *wal.Log
	lastWord   *lastword.Word // may be nil
	mark       *freshness.Mark
	marker     *markWriter // nil on a single machine
	remote     remoteMark
	mesh       *mesh.Mesh
	workers    []*worker
	leaders    sync.Map // GroupID to machine
	moves      sync.Map // GroupID to the channel that Moved has returned
	gossip     gossip
	catalog    atomic.Pointer[catalog]
	fitness    fitness
	slack      slack
	congested  atomic.Bool
	digests    mailbox[digestJob]
	versioning versioning
	founding   bool
	// copied is true until a copied directory has joined all its groups. From the start on, only steer uses it.
	copied bool
	// imprintShift is what upgrades have changed in the imprint of a single machine.
	imprintShift uint64
	added        atomic.Bool // any group

	space        atomic.Pointer[Space]
	shortOfSpace atomic.Bool
	ballast      int64 // its bytes, which only the start and measureSpace use
	pulses       pulses
	clock        clock
	arrivals     arrivals
	meter        core.Meter

	// checkpointing keeps checkpoints from overlapping, and guards how much had been logged when the last began.
	checkpointing sync.Mutex
	saved         int64

	appended bell.Bell
	rotated  bell.Bell
	jobs     mailbox[func() error]
	// chores counts the jobs that wait or run, and a checkpoint's Sync.
	chores atomic.Int32
	// saving is the checkpoint under way, if there is one.
	saving atomic.Pointer[saving]
	rushed atomic.Bool
	// snapshotting is held while a backup reads the DB.
	snapshotting sync.Mutex
	// reading is held by each ReadReplica.
	reading sync.RWMutex

	running  sync.WaitGroup
	once     sync.Once
	err      error
	closeErr error
	stopping chan struct{}
	done     chan struct{}
}

// Open recovers what the directory holds, and links up with the other machines. An empty directory
// starts a node that has one machine. In a cluster it only ever copies from the others: see Format.
func Open(cfg Config) (*Host, error) {
	h := &Host{
		cfg: cfg, appended: bell.New(), rotated: bell.New(), jobs: mailbox[func() error]{ready: bell.New()},
		digests: mailbox[digestJob]{ready: bell.New()}, stopping: make(chan struct{}), done: make(chan struct{}),
	}
	if err := h.open(); err != nil {
		if h.mayStartEmpty(err) {
			h.cfg.MarkKeeper = nil // The next Host takes it over.
			_ = h.closeFiles()     // It repeats the damage.
			return startEmpty(cfg, h, err)
		}
		if h.cfg.Listener != nil {
			h.cfg.Listener.Close()
		}
		return nil, errors.Join(h.explain(err), h.closeFiles())
	}
	h.db.Pace(h.urgency)
	h.measureSpace()
	h.running.Go(h.watchSpace)
	for _, w := range h.workers {
		h.running.Go(w.run)
	}
	h.running.Go(h.flushLog)
	h.running.Go(h.runJobs)
	h.running.Go(h.scrub)
	h.running.Go(func() { h.until(h.rotated, h.Checkpoint) })
	if h.mesh != nil {
		h.running.Go(h.steer)
		h.running.Go(h.keepReporting)
		h.running.Go(h.watch)
		h.running.Go(h.standIn)
		h.running.Go(h.keepPulse)
		h.running.Go(h.examine)
		h.running.Go(h.keepRepairing)
		h.running.Go(h.keepComparing)
	}
	if h.cfg.RushSegmentBytes > h.cfg.LongSegmentBytes {
		h.running.Go(h.watchRush)
	}
	if h.cfg.MarkKeeper != nil {
		h.running.Go(h.keepRemoteMark)
	}
	if !h.dir.Fresh {
		h.rotated.Ring()
	}
	go h.supervise()
	return h, nil
}

func (h *Host) open() (err error) {
	cfg := &h.cfg
	if len(cfg.Machines) > 1 && cfg.Secret == [32]byte{} {
		return errors.New("a cluster needs a secret")
	}
	h.disk = &store.WatchedFS{FS: cmp.Or(cfg.FS, wal.System)}
	cfg.FS = h.disk
	if err := cfg.complete(); err != nil {
		return err
	}
	h.releaseBallast()
	h.dir, err = cfg.claim(false)
	if err != nil {
		return err
	}
	if err := h.dir.Verify(); err != nil {
		return err
	}
	if err := freshness.Verify(h.dir); err != nil {
		return err
	}
	h.copied = h.wasCopied()
	if at := h.dir.EarlierReleaseRan(); !at.IsZero() {
		if err := freshness.Succeed(h.dir, at); err != nil {
			return err
		}
	}
	if err := h.upgrade(); err != nil {
		return err
	}
	if err := h.dir.DropLeftovers(); err != nil {
		return err
	}
	if err := h.openFormat(); err != nil {
		return err
	}
	if err := h.loadCatalog(); err != nil {
		return fmt.Errorf("data directory %s: %w", cfg.Dir, err)
	}
	open := store.Open
	if cfg.clustered() {
		open = store.OpenTolerant
	}
	db, err := open(cfg.FS, h.dir.State, cfg.CacheBytes)
	if err != nil {
		return err
	}
	h.db = db
	if cfg.clustered() {
		if err := db.TolerateDamage(); err != nil {
			return fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
		}
	}
	beat, pool, earlier := time.Now(), workers.NewPool(h.stopping), new(core.Earlier)
	for i := range cfg.cores() {
		w := &worker{Host: h, inputs: mailbox[core.Input]{ready: bell.New()}}
		c := core.Config{
			Self: cfg.Self, Machines: cfg.machines(), Founder: h.dir.Founder, Copied: h.copied, Joining: h.joining, Beat: beat,
			RetainBytes: cfg.RetainBytes, DB: db, Outside: w, Log: cfg.Log, Meter: &h.meter, Tap: cfg.Tap, Earlier: earlier,
			ContainPanics: cfg.ContainPanics, Digest: h.queueDigest,
		}
		// The many nodes that can share a single machine fill its workers by themselves.
		if cfg.clustered() || i == 0 {
			c.Threads, c.Parallel, c.Go, c.Yielder = cfg.Workers, parallel(cfg.Workers, pool), pool.Go, yielder
		}
		rand.Read(c.Seed[:])
		w.core = core.New(c)
		h.workers = append(h.workers, w)
	}
	var word *lastword.Word
	judge := func(end wal.Position) (err error) {
		word, err = h.readLastWord(end)
		if err != nil {
			return err
		}
		return h.openMark(end, word != nil && word.Short)
	}
	if err := h.openLog(judge); err != nil {
		return err
	}
	if !cfg.clustered() {
		return h.adoptImprint()
	}
	if err := h.beginLastWord(word); err != nil {
		return err
	}
	h.founding = h.dir.Founder && (!h.used() || h.worker(registryGroup).core.HasYetToBegin(registryGroup))
	h.heedMark()
	if !h.copied {
		if err := h.noteImprint(); err != nil {
			return err
		}
	}
	if err := h.loadRoster(); err != nil {
		return fmt.Errorf("data directory %s: %w", cfg.Dir, err)
	}
	if _, err := h.dir.Mend(); err != nil {
		return fmt.Errorf("data directory %s: %w", cfg.Dir, err)
	}
	if err := h.listen(); err != nil {
		return err
	}
	return h.startMesh(h.meshConfig())
}

func (h *Host) listen() (err error) {
	if cfg := &h.cfg; cfg.Listener == nil {
		if cfg.Listener, err = net.Listen("tcp", cfg.Machines[cfg.Self]); err != nil {
			return fmt.Errorf("listening for the other machines: %w", err)
		}
	}
	return nil
}

func (h *Host) meshConfig() mesh.Config {
	cfg := &h.cfg
	var listed []string
	for _, m := range h.Members() {
		listed = append(listed, m.Mesh)
	}
	return mesh.Config{
		Self: cfg.Self, Machines: cfg.Machines[:cfg.machines()], Listed: listed, Secret: cfg.Secret,
		Listener: cfg.Listener, Dial: cfg.Dial, Receive: h.receive, Lane: laneOf, Log: cfg.Log,
	}
}

func (h *Host) receive(from int, packet []byte) {
	if len(packet) > 0 && packet[0] == rosterPacket {
		h.receiveRoster(from, packet[1:])
	} else if id, ok := core.PacketGroup(packet); ok && !h.awaitsClock(from) {
		h.worker(id).receive(from, packet)
	}
}

// worker gives all the groups that a cluster's machine is first in line for to one worker, so that a turn
// of theirs takes one flush, and one packet to each machine. The other ranks share two more. No
// acknowledgement then waits for a Step, and a lead that moves here does not land on a worker that is
// busy already.
func (h *Host) worker(id GroupID) *worker {
	if !h.cfg.clustered() {
		return h.workers[int(id.Node)%len(h.workers)]
	}
	if rank := core.Rank(id, h.cfg.Self, h.cfg.machines()); rank > 0 {
		return h.workers[1+(rank-1)%(len(h.workers)-1)]
	}
	return h.workers[0]
}

func (h *Host) stop(err error) {
	h.once.Do(func() {
		h.err = err
		if err != nil {
			h.cfg.Log.Error("this machine is stopping", "error", err)
		}
		close(h.stopping)
	})
}

func (h *Host) stopped() bool {
	select {
	case <-h.stopping:
		return true
	default:
		return false
	}
}

func errStopped() error { return op.Errorf(op.Unavailable, "this machine has stopped") }

// brokenPatience is how long a Host whose DB has failed waits for goroutines that may be stuck in it.
const brokenPatience = 2 * time.Second

func (h *Host) supervise() {
	defer close(h.done)
	select {
	case <-h.stopping:
	case <-h.db.Broken():
		h.stop(h.db.Err())
	}
	if h.mesh != nil {
		h.mesh.Close()
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		h.running.Wait()
		h.closeErr = h.closeFiles()
	}()
	select {
	case <-ended:
	case <-h.db.Broken():
		select {
		case <-ended:
		case <-time.After(brokenPatience):
		}
	}
}

func (h *Host) closeFiles() (err error) {
	h.snapshotting.Lock()
	defer h.snapshotting.Unlock()
	h.reading.Lock()
	defer h.reading.Unlock()
	h.gossip.writing.Lock()
	defer h.gossip.writing.Unlock()
	if h.log != nil {
		err = h.log.Close()
	}
	if h.marker != nil {
		h.marker.close()
	} else if h.mark != nil {
		err = errors.Join(err, h.mark.Close())
	}
	if h.cfg.MarkKeeper != nil {
		h.leaveRemoteMark()
	}
	if h.lastWord != nil {
		err = errors.Join(err, h.lastWord.Close())
	}
	if h.db != nil {
		err = errors.Join(err, h.db.Close())
	}
	if h.dir != nil {
		err = errors.Join(err, h.dir.Close())
	}
	return err
}

// Close stops every App and releases the directory. Nothing that is still at a gate leaves.
func (h *Host) Close() error {
	h.stop(nil)
	<-h.done
	if h.err != nil {
		return h.err
	}
	if err := h.db.Err(); err != nil {
		return err
	}
	return h.closeErr
}

// Done is closed when the Host has stopped, whether by Close or because its disk failed.
func (h *Host) Done() <-chan struct{} { return h.done }

// Err returns the failure that stopped the Host, if one has.
func (h *Host) Err() error {
	if h.stopped() {
		return h.err
	}
	return nil
}

// Add starts a group, creating it if it is new. Every machine must add every group. One that the node did not
// begin with must be in the Catalog first.
func (h *Host) Add(id GroupID, start group.Start) {
	if id == registryGroup && h.cfg.clustered() {
		start = withRegistry(start)
	}
	add := func(c *core.Core) { c.Add(id, start) }
	if g, listed := h.catalog.Load().find(id); listed {
		add = func(c *core.Core) { c.AddLater(id, start, core.VotersOf(g.Founders...)) }
	}
	h.worker(id).Resume(core.Do(add))
	h.added.Store(true)
}

// Remove stops a group on this machine, and waits for its App to stop. Its records stay.
func (h *Host) Remove(id GroupID) { h.worker(id).ask(func(c *core.Core) { c.Remove(id) }) }

// Submit queues an event for the group's App if it leads here, and drops it otherwise.
func (h *Host) Submit(id GroupID, event any) {
	if _, internal := event.(*group.Message); !internal {
		h.engageMark()
	}
	h.worker(id).offer(&submission{id, event})
}

// Call passes a request to the group's leader, on whichever machine, and repeats it to each new
// leader until one answers. An App's refusal, like an overloaded group's, is an answer of type
// *op.Error. The error is the context's, or an *op.Error that says that the Host has stopped.
func (h *Host) Call(ctx context.Context, id GroupID, request any) (any, error) {
	if op.EffectOf(request).Serves() {
		h.engageMark()
	}
	answers := make(chan any, 1)
	call := &core.Call{Group: id, Request: request, Answer: func(answer any) { answers <- answer }}
	w := h.worker(id)
	w.offer(call)
	select {
	case answer := <-answers:
		return answer, nil
	case <-ctx.Done():
		w.Resume(core.Routine(func(c *core.Core) { c.Cancel(call) }))
		return nil, ctx.Err()
	case <-h.stopping:
		return nil, errStopped()
	}
}

// Leader returns the machine that leads a group. It names this one only once the App runs.
func (h *Host) Leader(id GroupID) (machine int, ok bool) {
	if h.worker(id).stuck() {
		return 0, false
	}
	if known, found := h.leaders.Load(id); found && known != core.Nobody {
		return known.(int), true
	}
	return 0, false
}

// Moved returns a channel that is closed when the group next gains or loses a leader.
func (h *Host) Moved(id GroupID) <-chan struct{} {
	moved, found := h.moves.Load(id)
	if !found {
		moved, _ = h.moves.LoadOrStore(id, make(chan struct{}))
	}
	return moved.(chan struct{})
}

// Self returns this machine's number.
func (h *Host) Self() int { return h.cfg.Self }

// Machines returns how many machines the node began with.
func (h *Host) Machines() int { return h.cfg.machines() }

// Status describes every group, in order, and says why any of them waits.
func (h *Host) Status() []GroupStatus {
	var all []GroupStatus
	for _, w := range h.workers {
		all = append(all, w.status()...)
	}
	all = slices.DeleteFunc(all, h.catalog.Load().unfounded)
	h.markEmpty(all)
	slices.SortFunc(all, func(a, b GroupStatus) int { return a.ID.Compare(b.ID) })
	return all
}

// Override lets a group that waits on the restart rule go on without the machines that are gone, and
// reports whether it was waiting. If this machine's disk is old, confirmed records can be lost.
func (h *Host) Override(id GroupID) bool {
	var waiting bool
	return h.worker(id).ask(func(c *core.Core) { waiting = c.Override(id) }) && waiting
}
