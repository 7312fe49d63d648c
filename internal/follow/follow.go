// Package follow feeds a group the chain's blocks, one at a time, from where it last left off.
package follow

import (
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/group"
)

// storeEvery bounds the blocks that are replayed after a restart. A block that changed nothing is
// safe to replay, so most blocks cost a group no write.
const storeEvery = 16

var cursorKey = []byte("B")

// Follower posts each *chain.Block to its group, and asks for the next when told that it is Done.
type Follower struct {
	env      group.Env
	source   chain.Source
	at       chain.Cursor
	stored   int32
	caughtUp bool
	held     []any
}

// Open starts from the stored cursor. A new group starts at birth, or at the tip if that is zero.
func Open(env group.Env, source chain.Source, birth int32) *Follower {
	f := &Follower{env: env, source: source}
	if data := env.Get(cursorKey); data != nil {
		f.at = *codec.Stored[chain.Cursor](data)
		f.stored = f.at.Height
	} else {
		if f.at = source.Tip(); birth > 0 {
			f.at = chain.Cursor{Height: birth - 1}
		}
		f.store()
	}
	f.next()
	return f
}

func (f *Follower) store() {
	f.env.Put(cursorKey, codec.Marshal(&f.at))
	f.stored = f.at.Height
}

func (f *Follower) next() {
	env := f.env
	f.source.Next(f.at, func(b *chain.Block) { env.Post(b) })
}

// Height is that of the last block that is Done.
func (f *Follower) Height() int32 { return f.at.Height }

// Done moves past b. changed says that the group has stored something because of it.
func (f *Follower) Done(b *chain.Block, changed bool) {
	if f.at = b.Cursor; changed || b.Height >= f.stored+storeEvery {
		f.store()
	}
	f.next()
}

// Deliver hands events to handle, and reports whether the group has caught up with the chain. Until it
// first has, all but blocks wait: a group must not act on coins or channels that are already spent.
func (f *Follower) Deliver(events []any, handle func(event any)) (caughtUp bool) {
	for _, event := range events {
		if _, block := event.(*chain.Block); block || f.caughtUp {
			handle(event)
		} else {
			f.held = append(f.held, event)
		}
	}
	if !f.caughtUp && f.at.Height >= f.source.Tip().Height {
		held := f.held
		f.caughtUp, f.held = true, nil
		return f.Deliver(held, handle)
	}
	return f.caughtUp
}

// Stop drops the events that were still waiting.
func (f *Follower) Stop() {
	for _, event := range f.held {
		if d, ok := event.(group.Droppable); ok {
			d.Dropped()
		}
	}
}
