package breach

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// restAfterPass is the least time from the end of a pass to the next. A shard whose leaders keep failing changes its
// rows every few seconds, and each pass decodes all its channels.
const restAfterPass = time.Minute

// watch follows the chain for one shard. It works in passes. Each indexes the channels, and reads the blocks from the
// shard's stored cursor on. If the rows change, as when the replica catches up, a new pass looks at the same blocks with the new secrets.
type watch struct {
	*Config
	shard group.Index
	env   channel.Env
	pass  *pass // nil until the replica has a cursor
	// closes has the channels that are on chain, by the rows or by a block of this watch.
	closes map[ln.ShortID]*closing
	// unreadable has the channels that have caused a panic in this pass.
	unreadable map[ln.ShortID]bool
	// damaged says that some rows have been in a bad block. Channels may be missing then, or lack their last secrets.
	damaged bool
	// recorded is the height of the cursor in the rows up to the entry seen.
	recorded int32
	seen     uint64
}

type pass struct {
	// last is the log entry up to which the rows were indexed, and from their cursor.
	last uint64
	from chain.Cursor
	// channels has all that name each funding, since any peer can name another's.
	channels map[wire.OutPoint][]ln.ShortID

	at   blockcursor.Place
	next atomic.Pointer[chain.Block]
	// reachedTip is zero until it has.
	reachedTip time.Time
}

type closing struct {
	*onchain.Monitor
	// due says that it may have something to publish, and reported that it has had. asks says that it lacks a preimage.
	due, reported, asks bool
}

// readOnly is the Store of a watch. A write would find no method, and panic.
type readOnly struct {
	group.Reader
	writer
}

type writer interface {
	Put(key, value []byte)
	Create(key, value []byte)
	Delete(key []byte)
}

func newWatch(cfg *Config, shard group.Index) *watch {
	w := &watch{Config: cfg, shard: shard, closes: map[ln.ShortID]*closing{}}
	w.env.Ring, w.env.Curve = cfg.Ring, cfg.Curve
	return w
}

// guards reports whether the shard has any channel here.
func (w *watch) guards() bool { return w.pass != nil && len(w.pass.channels)+w.unwatched() > 0 }

// unwatched is a lower bound on the channels that are not guarded in full.
func (w *watch) unwatched() int {
	if w.damaged {
		return len(w.unreadable) + 1
	}
	return len(w.unreadable)
}

func (w *watch) noteDamage(rows Rows) {
	if err := rows.Damage(); err != nil && !w.damaged {
		w.damaged = true
		w.Log.Error("the channels that have rows in a damaged block may not be watched for revoked commitments", "group", w.shard, "error", err)
	}
}

func (w *watch) caughtUp() bool {
	due := slices.ContainsFunc(slices.Collect(maps.Values(w.closes)), func(c *closing) bool { return c.due })
	return !w.guards() || !w.pass.reachedTip.IsZero() && !due
}

// step returns the height of the shard's stored cursor, or the tip if this machine has none.
func (w *watch) step(now time.Time) (recorded int32) {
	recorded = w.Chain.Tip().Height
	w.Replicas.Read(w.shard, func(rows Rows, last uint64) {
		defer w.noteDamage(rows)
		if w.pass == nil || last != w.seen {
			place := storedPlace(rows, w.Chain)
			if place == nil {
				return
			}
			w.recorded, w.seen = place.Height, last
		}
		recorded = w.recorded
		w.env.Store = readOnly{Reader: rows}
		defer func() { w.env.Store = nil }()
		if w.needsPass(last, now) {
			w.beginPass(rows, last)
		}
		w.readBlock()
		w.punish(now)
	})
	return recorded
}

func (w *watch) needsPass(last uint64, now time.Time) bool {
	p := w.pass
	return p == nil || p.last != last && !p.reachedTip.IsZero() && now.Sub(p.reachedTip).Abs() >= restAfterPass
}

func (w *watch) beginPass(rows Rows, last uint64) {
	guarded, place := w.guards(), storedPlace(rows, w.Chain)
	// A penalty keeps its Monitor, and so its bids, unless a leader has read further and stored a newer one.
	advanced := w.pass != nil && place.Height > w.pass.from.Height
	maps.DeleteFunc(w.closes, func(_ ln.ShortID, c *closing) bool { return advanced || c.ClosedAs() != onchain.Revoked })
	w.pass = &pass{last: last, from: place.Cursor, at: *place, channels: map[wire.OutPoint][]ln.ShortID{}}
	w.unreadable = map[ln.ShortID]bool{}
	var aliases []ln.ShortID
	if err := contain(func() { aliases = channel.Aliases(w.env.Store) }); err != nil {
		w.damaged = true
		w.Log.Error("a shard's channels cannot be listed, so none is watched", "group", w.shard, "error", err)
	}
	for _, alias := range aliases {
		w.try(alias, func() { w.index(alias) })
	}
	w.noteDamage(rows)
	if !w.guards() {
		w.pass.at = blockcursor.Place{Cursor: w.Chain.Tip()} // No earlier block can matter.
	} else if !guarded {
		w.Log.Warn("a shard is not reading the chain, so this machine watches its channels for revoked commitments", "group", w.shard, "from_height", place.Height+1)
	}
	w.ask(w.pass.at.Cursor)
}

func (w *watch) index(alias ln.ShortID) {
	fundings, onChain := channel.StoredFundings(&w.env, alias)
	for _, funding := range fundings {
		w.pass.channels[funding] = append(w.pass.channels[funding], alias)
	}
	if onChain {
		w.follow(alias)
	}
}

// follow gives a channel a Monitor, unless it has one.
func (w *watch) follow(alias ln.ShortID) {
	if w.closes[alias] != nil {
		return
	}
	if m := channel.StoredMonitor(&w.env, alias); m != nil {
		w.closes[alias] = &closing{Monitor: m, due: true}
	}
}

// try does something for one channel, and gives that channel up for this pass if it panics.
func (w *watch) try(alias ln.ShortID, do func()) {
	if w.unreadable[alias] {
		return
	}
	err := contain(do)
	if err == nil {
		return
	}
	delete(w.closes, alias)
	if !w.isAnothers(alias) {
		w.unreadable[alias] = true
		w.Log.Error("a channel cannot be watched for revoked commitments", "group", w.shard, "channel", alias, "error", err)
	}
}

// isAnothers reports whether a move may have left a channel half copied. The shard that owns it has all its rows, and watches it.
func (w *watch) isAnothers(alias ln.ShortID) (is bool) {
	return contain(func() { is = move.IsAnothers(w.env.Store, w.shard, w.Founded, alias) }) == nil && is
}

func (w *watch) ask(after chain.Cursor) {
	p, wake := w.pass, w.Wake
	w.Chain.Next(after, func(b *chain.Block) {
		p.next.Store(b)
		wake()
	})
}

// readBlock takes one at a time, so that a shard with many to read holds up no other.
func (w *watch) readBlock() {
	p := w.pass
	b := p.next.Swap(nil)
	if b == nil {
		return
	}
	if after, needed := p.at.Detour(b); needed {
		w.ask(after)
		return
	}
	for _, tx := range b.Txs {
		if _, isCommitment := bolt3.ObscuredNumber(tx.MsgTx); !isCommitment {
			continue
		}
		for _, alias := range p.channels[tx.TxIn[0].PreviousOutPoint] {
			w.try(alias, func() { w.follow(alias) })
		}
	}
	for _, alias := range slices.Sorted(maps.Keys(w.closes)) {
		c := w.closes[alias]
		c.due = true
		w.try(alias, func() { c.Connect(b) })
	}
	p.at.MoveTo(b)
	w.ask(p.at.Cursor)
}

func (w *watch) punish(now time.Time) {
	p := w.pass
	view := onchain.View{Height: p.at.Height, Tip: w.Chain.Tip().Height, FeeRate: w.Chain.FeeRate(), Now: now, Stays: true}
	if view.Height < view.Tip {
		return
	}
	if p.reachedTip.IsZero() {
		p.reachedTip = now
	}
	for _, alias := range slices.Sorted(maps.Keys(w.closes)) {
		if c := w.closes[alias]; c.due {
			w.try(alias, func() { w.publish(alias, c, view) })
		}
	}
}

// publish offers each penalty or claim that has not been mined. Every block brings it here again, so a refusal needs no handling.
func (w *watch) publish(alias ln.ShortID, c *closing, view onchain.View) {
	claims, searching := c.Punish(view)
	if c.due, c.asks = searching, len(c.LackedPreimages()) > 0; searching {
		w.Wake()
	}
	for _, tx := range claims {
		w.Chain.Broadcast(tx, nil)
	}
	if len(claims) == 0 || c.reported {
		return
	}
	c.reported = true
	if c.ClosedAs() != onchain.Revoked {
		w.Log.Warn("claiming HTLCs for a shard that is not reading the chain", "group", w.shard, "channel", alias, "txid", c.ClosedBy())
		return
	}
	w.Meter.Breaches.Add(1)
	w.Log.Warn("punishing a revoked commitment for a shard that is not reading the chain", "group", w.shard, "channel", alias, "txid", c.ClosedBy())
}
