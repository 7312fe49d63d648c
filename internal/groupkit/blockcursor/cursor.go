// Package blockcursor feeds a group the chain's blocks, one at a time, from where it last left off, and tells
// it how current they are.
package blockcursor

import (
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	// StoreEvery bounds the blocks that are replayed after a restart. A block that changed nothing is
	// safe to replay, so most blocks cost a group no write.
	StoreEvery = 16
	storeAfter = time.Second
	// holdFor is how long events wait for a group that has fallen behind while it ran.
	holdFor = 5 * time.Second
	// lookEvery is the time between looks while events wait, since a server that fails sends no event.
	lookEvery = 50 * time.Millisecond
	// glanceAfter is long enough for the few blocks that most starts have to read.
	glanceAfter = 500 * time.Millisecond
	// syncPace is the most that a server takes for each block when it catches up.
	syncPace = time.Second
	// Blocks are new if their dates have stayed within stepSlack of our clock's pace for stepProof.
	stepSlack, stepProof = 2 * time.Second, 10 * time.Second
)

var cursorKey = []byte(keyspace.BlockCursor)

// Stored returns the last block that a group has recorded as read, or nil if it has never started.
func Stored(rows group.Reader) *Place {
	if data := rows.Get(cursorKey); data != nil {
		return codec.Stored[Place](data)
	}
	return nil
}

// Reader posts each *chain.Block to its group, and asks for the next when told that it is Done.
// Each Step begins with Look.
type Reader struct {
	// Glances lets calls that only read through while the chain server has yet to answer, or a catch-up takes long.
	Glances bool
	// New says that the group had no cursor.
	New bool

	env      group.Env
	source   chain.Source
	scanner  Scanner
	at       Place
	stored   int32
	storedAt time.Time
	wait     *chain.Wait
	// next is an empty block that follows the one that is Done, and is to be read in the same Step.
	next *chain.Block
	// done counts the blocks that have been read since the group started.
	done uint64

	sight chain.Sight
	tip   int32
	floor dateFloor
	// opened is when the group started, read when it was given its last block, and lagging since when it
	// has been too far behind.
	opened, read, lagging time.Time
	// step is the date of the block since which dates have kept step with our clock, and when that was read.
	step struct{ date, read time.Time }
	// known is the best height that is no news: it has been read, or was found while we were not looking.
	known    int32
	caughtUp bool
	held     []any
	// holdBegan is zero while events flow.
	holdBegan time.Time
}

// Open starts from the stored cursor. A new group starts at birth, or at the tip if that is zero.
func Open(env group.Env, source chain.Source, birth int32) *Reader {
	r := &Reader{env: env, source: source, opened: env.Now(), read: env.Now(), storedAt: env.Now()}
	if stored := Stored(env); stored != nil {
		r.at = *stored
		r.stored = r.at.Height
		// With no hash it has acted on no block, so a birth that was set too late can be put right.
		if birth > 0 && birth <= r.at.Height && r.at.Hash == (chainhash.Hash{}) {
			r.at.Height = birth - 1
			r.store()
		}
	} else {
		r.New = true
		r.at.Cursor = source.Tip()
		if birth > 0 {
			r.at.Cursor = chain.Cursor{Height: birth - 1}
		}
		r.store()
	}
	if r.at.Height > source.Tip().Height {
		source.Lookout().Witness(env.Now(), "this node's records", r.at.Height)
	}
	if r.at.Date != 0 {
		r.floor = dateFloor{ticked: env.Now()}
		r.floor.raise(time.Unix(r.at.Date, 0))
	}
	r.Look()
	r.known = r.Tip()
	r.scanner.Source = source
	switch since := r.at.Read.Since; {
	case chain.IsLight(source):
	case since > 0: // A light phone has moved to a Bitcoin node, which may show what its servers hid.
		r.at.Hash, r.at.Trail = chainhash.Hash{}, nil
		r.ask(chain.Cursor{Height: since - 1})
	default:
		r.ask(r.at.Cursor)
	}
	return r
}

// Watch must be called once the group has loaded its state. A chain.LightSource is asked for no block before then.
func (r *Reader) Watch(watch Watch) {
	if chain.IsLight(r.source) {
		r.scanner.Name, r.scanner.Watch = fmt.Sprint("group ", r.env.Self()), watch
		r.ask(r.at.Cursor)
	}
}

// Rewatch tells a chain.LightSource of anything new that the group watches, so that a replay need not wait for the next block.
func (r *Reader) Rewatch() {
	if r.scanner.query.Filter != nil {
		r.scanner.widen(nil)
	}
}

// AlsoRead takes an earlier block that the group has read by itself, so that its transactions cause no replay.
func (r *Reader) AlsoRead(b *chain.Block) {
	if b.Filter != nil && len(b.Txs) > 0 {
		r.at.Read.Add(b)
		r.scanner.query.Read = r.at.Read
		r.store()
	}
}

func (r *Reader) store() {
	r.env.Put(cursorKey, codec.Marshal(&r.at))
	r.stored, r.storedAt = r.at.Height, r.env.Now()
}

// Piggyback is for a Step that makes a record anyway. It stores the cursor if that has advanced, so that the next leader
// has no blocks to download and replay while its peers wait.
func (r *Reader) Piggyback() {
	if r.stored != r.at.Height {
		r.store()
	}
}

// Sync stores the cursor, unless the stored one is that of the last block.
func (r *Reader) Sync() {
	if Stored(r.env).Cursor != r.at.Cursor {
		r.store()
	}
}

func (r *Reader) ask(after chain.Cursor) {
	env, wait := r.env, r.source.Lookout().Await(after.Height+1)
	r.wait = wait
	r.source.Lookout().Reading(r, after.Height+1)
	r.scanner.Ask(after, r.at.Read, func(b *chain.Block) {
		wait.End(true)
		env.Post(b)
	})
}

// Look asks the source where the chain is.
func (r *Reader) Look() {
	r.sight = r.source.Lookout().Sight(r.env.Now())
	r.tip = r.source.Tip().Height
	r.known = max(r.known, r.sight.Missed)
	r.floor.tick(r.env.Now())
	r.floor.raise(r.source.Lookout().TipDate())
}

// Height is that of the last block that is Done.
func (r *Reader) Height() int32 { return r.at.Height }

// Tip is the best height that the group knows of, and can expect to be given.
func (r *Reader) Tip() int32 { return max(r.at.Height, r.tip, r.sight.Coming) }

// Awake is when the process was last suspended, if that is known.
func (r *Reader) Awake() time.Time { return r.sight.Awake }

// Guessing is as in chain.Sight.
func (r *Reader) Guessing() bool { return r.sight.Guessing }

// Announced is as in chain.Sight.
func (r *Reader) Announced() int32 { return r.sight.Announced }

// Dearest is as in chain.Sight.
func (r *Reader) Dearest() ln.FeeRate { return r.sight.Dearest }

// Caveats is as in chain.Sight.
func (r *Reader) Caveats() chain.Caveats { return r.sight.Caveats }

// Unpriced is as in chain.Sight.
func (r *Reader) Unpriced() bool { return r.sight.Unpriced }

// ChainUnsynced says why the group cannot take what it has read for the present, or is empty if it can.
func (r *Reader) ChainUnsynced() string {
	switch {
	case r.sight.ChainUnsynced != "" || r.sight.Waking:
		return r.sight.Doubt()
	case r.Behind():
		return r.progress()
	}
	return ""
}

// Stale says why what the group shows may be out of date, or is empty. A glance can come before the last blocks of a catch-up.
func (r *Reader) Stale() string {
	switch blind := r.ChainUnsynced(); {
	case blind != "":
		return blind
	case r.at.Height-r.tip >= chain.FinalDepth:
		return fmt.Sprintf("the chain server is at block %d, and this node's records at %d", r.tip, r.at.Height)
	case r.at.Height < r.known:
		return r.progress()
	}
	return ""
}

func (r *Reader) progress() string {
	return fmt.Sprintf("the node has read block %d of %d", r.at.Height, r.tip)
}

// Behind reports whether the blocks that are not read yet could hold something final.
func (r *Reader) Behind() bool { return r.tip-r.at.Height >= chain.FinalDepth }

// News reports whether a block was found while the group was running and could see. Only such blocks
// measure the time that a peer has had. It is asked once, before the block is Done.
func (r *Reader) News(b *chain.Block) bool {
	// A server that was stalled gives no other sign than the dates. But a test chain may date all its
	// blocks in the past, so one that comes by itself counts whatever it says.
	alone := b.Height >= r.tip && r.env.Now().Sub(r.read) >= syncPace
	inStep := r.noteDate(b.Stamp)
	if !alone && !inStep && b.Stamp.Before(r.opened.Truncate(time.Second)) {
		r.known = max(r.known, r.tip)
	}
	return b.Height > r.known
}

// noteDate reports whether blocks come as they are found, however wrong our clock is. A backlog's dates run ahead of it.
func (r *Reader) noteDate(date time.Time) bool {
	now := r.env.Now()
	if r.step.read.IsZero() || (date.Sub(r.step.date)-now.Sub(r.step.read)).Abs() > stepSlack {
		r.step.date, r.step.read = date, now
	}
	return now.Sub(r.step.read) >= stepProof
}

// Done moves past b. changed says that the group has stored something because of it.
func (r *Reader) Done(b *chain.Block, changed bool) {
	r.known, r.read = max(r.known, b.Height), r.env.Now()
	r.done++
	r.at.MoveTo(b)
	r.noteBlockDate(b)
	r.at.Read.MoveTo(b)
	// A run may be too short for StoreEvery blocks, and must not leave the next with the same ones.
	if changed || b.Height >= r.stored+StoreEvery || r.Behind() && r.read.Sub(r.storedAt).Abs() >= storeAfter {
		r.store()
	}
	r.next = r.nextEmpty(b, changed)
	if r.next == nil {
		r.ask(r.at.Cursor)
	}
}

// nextEmpty returns the block after b if it needs no Step of its own: the group is catching up, b has left it
// nothing to act on, and the source has searched that block for all that the group watches now.
func (r *Reader) nextEmpty(b *chain.Block, changed bool) *chain.Block {
	if changed || b.NextEmpty == nil || !r.Behind() {
		return nil
	}
	if next := b.NextEmpty(); r.scanner.covers(next) {
		return next
	}
	return nil
}

// Deliver hands events to handle, and reports whether none has to wait. All but blocks wait while the group
// catches up with the chain, since it must not act on coins or channels that are already spent.
func (r *Reader) Deliver(events []any, handle func(event any)) (flowing bool) {
	for _, event := range events {
		if b, block := event.(*chain.Block); block {
			r.offer(b, handle)
		} else if len(r.held) == 0 && !r.holding() {
			handle(event)
		} else {
			r.held = append(r.held, event)
		}
	}
	if r.holding() {
		r.letGlance(handle)
		return false
	}
	held := r.held
	r.held, r.holdBegan = nil, time.Time{}
	for _, event := range held {
		handle(event)
	}
	return true
}

func (r *Reader) offer(b *chain.Block, handle func(event any)) {
	if !r.scanner.Complete(b) {
		return
	}
	if b.Filter == nil && r.at.Read.Since > 0 && b.Height <= r.at.Height { // the first block after a light phone's move to a Bitcoin node
		replay := *b
		b, replay.Replay = &replay, true
	}
	if after, needed := r.at.Detour(b); needed {
		r.ask(after)
		return
	}
	for b != nil {
		r.floor.raise(b.Stamp)
		handle(b)
		b, r.next = r.next, nil
	}
}

func (r *Reader) letGlance(handle func(event any)) {
	if r.holdBegan.IsZero() {
		r.holdBegan = r.env.Now()
	}
	// What is stored is worth showing at once while the network has yet to answer.
	unheard := r.sight.Waking && !r.New
	if !r.Glances || !unheard && r.env.Now().Sub(r.holdBegan).Abs() < glanceAfter {
		return
	}
	r.held = slices.DeleteFunc(r.held, func(event any) bool {
		call, ok := event.(*group.Call)
		if !ok || op.EffectOf(call.Request) != op.Reads {
			return false
		}
		handle(call)
		return true
	})
}

// holding reports whether blocks are on their way that events should wait for. Without a server that
// gives them, the group goes on blind: it can still hear preimages, and say what is wrong.
func (r *Reader) holding() bool {
	// A source that has yet to hear its server has no tip to catch up with.
	r.caughtUp = r.caughtUp || r.at.Height >= r.tip && r.sight.ChainUnsynced != chain.Silent && !r.sight.Waking
	if !r.Behind() {
		r.lagging = time.Time{}
	} else if r.lagging.IsZero() || r.lagging.Before(r.sight.Awake) {
		r.lagging = r.env.Now()
	}
	if r.sight.ChainUnsynced == chain.Silent || r.sight.ChainUnsynced == chain.Starved {
		return false
	}
	return !r.caughtUp || r.sight.Waking || r.Behind() && r.env.Now().Sub(r.lagging) < holdFor
}

// Retry is when to Step again after Deliver has reported that events wait.
func (r *Reader) Retry() time.Time { return r.env.Now().Add(lookEvery) }

// Stop drops the events that were still waiting.
func (r *Reader) Stop() {
	r.wait.End(false)
	r.source.Lookout().Reading(r, 0)
	for _, event := range r.held {
		if d, ok := event.(group.Droppable); ok {
			d.Dropped()
		}
	}
}
