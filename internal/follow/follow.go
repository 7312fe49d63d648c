// Package follow feeds a group the chain's blocks, one at a time, from where it last left off, and tells
// it how current they are.
package follow

import (
	"fmt"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/group"
)

const (
	// storeEvery bounds the blocks that are replayed after a restart. A block that changed nothing is
	// safe to replay, so most blocks cost a group no write.
	storeEvery = 16
	// holdFor is how long events wait for a group that has fallen behind while it ran.
	holdFor = 5 * time.Second
	// lookEvery is the time between looks while events wait, since a server that fails sends no event.
	lookEvery = 50 * time.Millisecond
	// syncPace is the most that a server takes for each block when it catches up.
	syncPace = time.Second
)

var cursorKey = []byte("B")

// Follower posts each *chain.Block to its group, and asks for the next when told that it is Done.
// Each Step begins with Look.
type Follower struct {
	env    group.Env
	source chain.Source
	at     chain.Cursor
	stored int32
	wait   *chain.Wait

	sight chain.Sight
	tip   int32
	// opened is when the group started, read when it was given its last block, and lagging since when it
	// has been too far behind.
	opened, read, lagging time.Time
	// known is the best height that is no news: it has been read, or was found while we were not looking.
	known    int32
	caughtUp bool
	held     []any
}

// Open starts from the stored cursor. A new group starts at birth, or at the tip if that is zero.
func Open(env group.Env, source chain.Source, birth int32) *Follower {
	f := &Follower{env: env, source: source, opened: env.Now(), read: env.Now()}
	if data := env.Get(cursorKey); data != nil {
		f.at = *codec.Stored[chain.Cursor](data)
		f.stored = f.at.Height
		if f.at.Height > source.Tip().Height {
			source.Lookout().Witness(env.Now(), "this node's records", f.at.Height)
		}
	} else {
		f.at = source.Tip()
		if birth > 0 {
			f.at = chain.Cursor{Height: birth - 1}
		}
		f.store()
	}
	f.Look()
	f.known = f.Tip()
	f.next()
	return f
}

func (f *Follower) store() {
	f.env.Put(cursorKey, codec.Marshal(&f.at))
	f.stored = f.at.Height
}

func (f *Follower) next() {
	env, wait := f.env, f.source.Lookout().Await(f.at.Height+1)
	f.wait = wait
	f.source.Next(f.at, func(b *chain.Block) {
		wait.End(true)
		env.Post(b)
	})
}

// Look asks the source where the chain is.
func (f *Follower) Look() {
	f.sight = f.source.Lookout().Sight(f.env.Now())
	f.tip = f.source.Tip().Height
	f.known = max(f.known, f.sight.Missed)
}

// Height is that of the last block that is Done.
func (f *Follower) Height() int32 { return f.at.Height }

// Tip is the best height that the group knows of, and can expect to be given.
func (f *Follower) Tip() int32 { return max(f.at.Height, f.tip, f.sight.Coming) }

// Awake is when the process was last suspended, if that is known.
func (f *Follower) Awake() time.Time { return f.sight.Awake }

// Blind says why the group cannot take what it has read for the present, or is empty if it can.
func (f *Follower) Blind() string {
	switch {
	case f.sight.Blind != "":
		return f.sight.Reason
	case f.sight.Waking:
		return "the node has been suspended, and has yet to hear from its chain server"
	case f.behind():
		return fmt.Sprintf("the node has read block %d of %d", f.at.Height, f.tip)
	}
	return ""
}

// behind reports whether the blocks that are not read yet could hold something final.
func (f *Follower) behind() bool { return f.tip-f.at.Height >= chain.FinalDepth }

// News reports whether a block was found while the group was running and could see. Only such blocks
// measure the time that a peer has had. It is asked once, before the block is Done.
func (f *Follower) News(b *chain.Block) bool {
	// A server that was stalled gives no other sign than the dates. But a test chain may date all its
	// blocks in the past, so one that comes by itself counts whatever it says.
	alone := b.Height >= f.tip && f.env.Now().Sub(f.read) >= syncPace
	if !alone && b.Stamp.Before(f.opened.Truncate(time.Second)) {
		f.known = max(f.known, f.tip)
	}
	return b.Height > f.known
}

// Done moves past b. changed says that the group has stored something because of it.
func (f *Follower) Done(b *chain.Block, changed bool) {
	f.known, f.read = max(f.known, b.Height), f.env.Now()
	f.at = b.Cursor
	if changed || b.Height >= f.stored+storeEvery {
		f.store()
	}
	f.next()
}

// Deliver hands events to handle, and reports whether none has to wait. All but blocks wait while the group
// catches up with the chain, since it must not act on coins or channels that are already spent.
func (f *Follower) Deliver(events []any, handle func(event any)) (flowing bool) {
	for _, event := range events {
		if _, block := event.(*chain.Block); block || len(f.held) == 0 && !f.holding() {
			handle(event)
		} else {
			f.held = append(f.held, event)
		}
	}
	if f.holding() {
		return false
	}
	held := f.held
	f.held = nil
	for _, event := range held {
		handle(event)
	}
	return true
}

// holding reports whether blocks are on their way that events should wait for. Without a server that
// gives them, the group goes on blind: it can still hear preimages, and say what is wrong.
func (f *Follower) holding() bool {
	f.caughtUp = f.caughtUp || f.at.Height >= f.tip
	if !f.behind() {
		f.lagging = time.Time{}
	} else if f.lagging.IsZero() || f.lagging.Before(f.sight.Awake) {
		f.lagging = f.env.Now()
	}
	if f.sight.Blind == chain.Silent || f.sight.Blind == chain.Starved {
		return false
	}
	return !f.caughtUp || f.sight.Waking || f.behind() && f.env.Now().Sub(f.lagging) < holdFor
}

// Retry is when to Step again after Deliver has reported that events wait.
func (f *Follower) Retry() time.Time { return f.env.Now().Add(lookEvery) }

// Stop drops the events that were still waiting.
func (f *Follower) Stop() {
	f.wait.End(false)
	for _, event := range f.held {
		if d, ok := event.(group.Droppable); ok {
			d.Dropped()
		}
	}
}
