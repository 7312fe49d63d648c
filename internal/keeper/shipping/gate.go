package shipping

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// trimAfter lets the trimming of the journal share a later record's flush, which the effects that an acknowledgement releases would wait for.
const trimAfter = 100 * time.Millisecond

// gate is the Env of one group's App, and the App that the replica runs. What it releases still passes the replica's own gate.
type gate struct {
	group.Env
	shipper *Shipper
	app     group.App
	door
	withholding

	// What the running Step has done.
	writes         *store.Draft
	fenced, pruned bool
	emitted        []effect

	// The Shipper's lock guards the rest.
	journal journal
	// loaded says that the Step which has read the journal has passed the replica's gate.
	loaded bool
	held   []effect
	// needed is the last record that an effect has run ahead of, and lastBinding the last with a binding effect.
	needed, lastBinding uint64
	poked               bool
	trimAt              time.Time
	// storing counts the Steps that must be on the disk before the vault is written to.
	storing int
}

// storeFirst makes this Step one of those.
func (g *gate) storeFirst() {
	g.storing++
	g.Env.After(func() { g.shipper.change(func() { g.storing-- }) })
}

func (g *gate) copy() *store.Draft {
	if g.writes == nil {
		g.writes = store.NewDraft(nil)
	}
	return g.writes
}

func (g *gate) Put(key, value []byte) {
	g.Env.Put(key, value)
	g.copy().Put(key, value)
}

// Create is shipped as a Put, since a slice may bring the same key.
func (g *gate) Create(key, value []byte) {
	g.Env.Create(key, value)
	g.copy().Put(key, value)
}

func (g *gate) Delete(key []byte) {
	g.Env.Delete(key)
	g.copy().Delete(key)
}

func (g *gate) After(run func()) { g.Emit(nil, run) }

func (g *gate) Emit(about any, run func()) {
	e := classify(about)
	if g.fenced && e.class == ahead {
		e.class = binding
	}
	if e.run = run; e.class == free {
		g.Env.After(run)
	} else {
		g.emitted = append(g.emitted, e)
	}
}

// Fence has the messages from here on, and this Step's events, wait for a fresh write. That also proves that no other device has the wallet.
func (g *gate) Fence() {
	g.fenced, g.emitted = true, append(g.emitted, effect{toPeer: true, run: func() {}})
}

// Step implements group.App.
func (g *gate) Step(events []any) (wake time.Time) {
	events, wake = g.begin(events)
	wake = group.Sooner(wake, g.app.Step(events))
	call, next := g.finish()
	if call != nil {
		g.Ahead(func() { g.shipper.call(call) }) // The replica drops it if one of the Step's reads has failed.
	}
	return group.Sooner(wake, next)
}

// begin and finish frame the App's Step. The shard's also drive the calls to the vault.
func (g *gate) begin(events []any) (admitted []any, wake time.Time) {
	s := g.shipper
	s.mu.Lock()
	defer s.mu.Unlock()
	g.poked = false
	if g.Self() == shard {
		s.receive(g.Now())
	}
	admitted, wake = g.admit(events)
	return g.askWallet(admitted), wake
}

func (g *gate) finish() (call *flight, wake time.Time) {
	s := g.shipper
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.publish()
	if g.Self() == shard && g.journal.first.Seq == 0 && !s.cfg.Leave && s.state != Superseded {
		g.storeFormers(s.cfg.Formers)
	}
	recorded := g.record()
	g.hold()
	g.dropWithheld()
	if s.state == Superseded {
		g.endCalls()
	}
	if g.Self() == shard {
		wake = s.reviewSeal(g.Now())
	}
	wake = group.Sooner(wake, g.trim(recorded, g.release()))
	if size := s.sliceDue(g.Self()); size > 0 {
		g.enqueue(cutSlice(g.Env, s.head.Pass.From, size))
	}
	if g.Self() != shard {
		return nil, wake
	}
	call, next := s.send(g.Env)
	if s.state < Detached {
		next = group.Sooner(next, s.detachAt())
	}
	return call, group.Sooner(wake, next)
}

// record adds the Step's writes to the journal, in the same record of the replica's log.
func (g *gate) record() (recorded bool) {
	s, r := g.shipper, new(record)
	if g.writes != nil {
		r.Writes = g.writes.Seal()
	}
	first, fenced, pruned := g.journal.first.Seq == 0, g.fenced, g.pruned
	g.writes, g.fenced, g.pruned = nil, false, false
	if s.state == Superseded || r.Writes == nil && !first && !fenced {
		return false
	}
	if first {
		r.Nonce, s.active = make([]byte, 16), true // A link to the hub will follow.
		_, _ = g.Rand().Read(r.Nonce)              // It cannot fail.
	}
	s.seq = max(s.seq+1, uint64(max(0, g.Now().UnixMicro())))
	g.journal.append(s.seq, r)
	g.enqueue(&item{group: g.Self(), writes: r.Writes, at: g.journal.last, made: g.Now(), prunes: pruned})
	return true
}

// enqueue is the only way to the vault. A failed read looks like absent rows, so no item is sent until the Step that
// has made it has passed the replica's gate.
func (g *gate) enqueue(items ...*item) {
	s := g.shipper
	s.queue = append(s.queue, items...)
	g.Env.After(func() {
		s.change(func() {
			g.loaded = true
			for _, i := range items {
				i.passed = true
			}
		})
	})
}

// hold gives the Step's effects the record that they rest on.
func (g *gate) hold() {
	s, seq := g.shipper, g.journal.last.Seq
	if slices.ContainsFunc(g.emitted, func(e effect) bool { return e.class == binding }) {
		g.lastBinding = seq
	}
	for _, e := range g.emitted {
		e.seq, e.shows = seq, g.lastBinding
		if e.txid != nil && s.state != Superseded {
			e.seq = g.journal.firstBroadcast(e.txid)
		}
		if e.promises() {
			g.journal.promised = max(g.journal.promised, e.seq)
		}
		s.active = s.active || e.toPeer && e.class == ahead && seq > g.journal.acked.Seq
		g.held = append(g.held, e)
	}
	g.emitted = slices.Delete(g.emitted, 0, len(g.emitted))
}

var errMoved = op.Errorf(op.OutcomeUnknown, "another device has taken over this wallet, and may have carried out this request; ask there")

// release lets out the effects that may leave, and reports whether there were any.
func (g *gate) release() (released bool) {
	s, before, blocked := g.shipper, len(g.held), false
	g.held = slices.DeleteFunc(g.held, func(e effect) bool {
		switch {
		case e.class == claim:
			if s.state != Superseded || !slices.ContainsFunc(e.hashes, g.journal.unreported) {
				g.Env.After(e.run)
			}
		case s.state == Superseded && e.class != read:
			if e.call != nil {
				e.call.Reply(errMoved)
			}
		case e.repeat && s.state == Detached && e.class != read:
			e.call.Reply(g.answerWithoutVault(&e))
		case e.toPeer && blocked || !g.mayLeave(&e):
			blocked = blocked || e.toPeer
			return false
		case e.call != nil:
			e.call.Reply(e.answer)
		case e.noted:
			g.Env.Delete(unreportedKey(e.hashes[0]))
			fallthrough
		default:
			g.Env.After(e.run)
		}
		return true
	})
	for i := range g.held {
		if e := &g.held[i]; e.hashes != nil && !e.noted {
			e.noted = true
			g.journal.noteUnreported(e.hashes[0], e.seq)
		}
	}
	if len(g.held) > 0 && g.Self() != shard && s.flight == nil {
		s.poke(shard)
	}
	return len(g.held) < before
}

func (g *gate) mayLeave(e *effect) bool {
	s, acked := g.shipper, g.journal.acked.Seq
	switch {
	case e.txid != nil && s.state == Connecting: // The vault may have lost its acknowledgement, and another device revoked this commitment since.
		return false
	case e.seq <= acked, e.class == read && s.state != Attached:
		return true
	case e.class == ahead, e.class == read && e.shows <= acked:
		return s.runAhead(g, e)
	}
	return false
}

// trim stores what the vault has acknowledged, and returns when it is next due.
func (g *gate) trim(recorded, released bool) (wake time.Time) {
	s := g.shipper
	p := progress{Claim: s.cfg.Claim.ID, Acked: g.journal.acked, Superseded: s.state == Superseded, HubHeard: s.hubHeard, Whole: s.acked.protected, Checked: true}
	if format.Has(format.PromisedRecords) {
		p.Promised = g.journal.promised
	}
	switch {
	case p == g.journal.stored:
		g.trimAt = time.Time{}
	case recorded || p.Superseded || g.journal.stored.Whole && !p.Whole || due(g.trimAt, g.Now()) && !released:
		g.journal.save(p)
		g.trimAt = time.Time{}
	case !g.trimAt.After(g.Now()):
		g.trimAt = g.Now().Add(trimAfter)
	}
	return g.trimAt
}

// Priority implements group.Prioritized.
func (g *gate) Priority() group.Priority {
	if app, ok := g.app.(group.Prioritized); ok {
		return app.Priority()
	}
	return group.Normal
}

// Stop implements group.App.
func (g *gate) Stop() { g.app.Stop() }
