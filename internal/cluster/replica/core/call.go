package core

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// callPatience is how many ticks pass before a call to another machine is sent again, in case it or
// its answer was lost. The leader ignores the repeat of a call that it still holds.
const callPatience = 20

// callBytesPerTick gives a long call time to travel, or its repeats would fill the link.
const callBytesPerTick = 512 << 10

// A call of over longCall bytes may be crossing a slower link than that. So its patience doubles with each repeat, up to
// longestCallPatience, or the repeats would hold up the acknowledgements that its own record needs.
const longCall, longestCallPatience = 256 << 10, 16 * callPatience

// Call is a request from this machine to a group, wherever that leads. As an Input it is made, and
// repeated to each new leader until it is answered or cancelled.
type Call struct {
	Group   GroupID
	Request any
	// Answer is called at most once, and must not block.
	Answer func(answer any)

	// id names the one sending that counts, and term is that of the leader that it went to.
	id, term uint64
	sent     int // the tick by which it should have left
	extra    int // the ticks that the next sending waits beyond callPatience
}

// caller is what a leader knows of the calls from one life of another machine.
//
// A request that was refused may succeed later, so a late copy of a call must never be carried out:
// its caller may have been told that nothing happened. A leader therefore takes only calls that were
// sent in its own term, each with a higher id than any before it.
type caller struct {
	highest uint64
	held    map[uint64]struct{}
}

// Enter makes the call.
func (call *Call) Enter(c *Core) {
	r := c.group(call.Group)
	if len(r.calls) >= maxInbox {
		call.Answer(op.QueueFull())
		return
	}
	if r.calls == nil {
		r.calls = map[uint64]*Call{}
	}
	r.renumber(call)
	r.dispatch(call)
}

// renumber makes the call a new one, so that no answer to what was sent before is taken.
func (r *replica) renumber(call *Call) {
	delete(r.calls, call.id)
	r.core.lastCall++
	call.id, call.term, call.extra = r.core.lastCall, r.leaderTerm, 0
	r.calls[call.id] = call
}

// Cancel stops repeating a call. The App may act on it all the same.
func (c *Core) Cancel(call *Call) { delete(c.group(call.Group).calls, call.id) }

func (r *replica) dispatch(call *Call) {
	call.sent = r.ticks
	if r.leader == Nobody {
		return
	}
	if call.term != r.leaderTerm {
		r.renumber(call)
	}
	if id := call.id; r.leader == r.core.Self {
		r.leadership.serve(call.Request, func(answer any) { r.answered(id, answer) })
	} else {
		body := codec.Pack(call.Request)
		call.sent += len(body)/callBytesPerTick + call.extra
		if len(body) > longCall {
			call.extra = min(2*(callPatience+call.extra), longestCallPatience) - callPatience
		}
		r.send(r.leader, callPacket, &exchange{Life: r.core.life, Term: call.term, ID: id, Body: body})
	}
}

// repeatCalls sends again the calls that have waited for patience ticks or more.
func (r *replica) repeatCalls(patience int) {
	var late []*Call
	r.oldestCall = r.ticks
	for _, call := range r.calls {
		if max(r.ticks-call.sent, 0) >= patience {
			late = append(late, call)
		} else {
			r.oldestCall = min(r.oldestCall, call.sent)
		}
	}
	slices.SortFunc(late, func(a, b *Call) int { return cmp.Compare(a.id, b.id) })
	for _, call := range late {
		r.dispatch(call)
	}
}

func (r *replica) answered(id uint64, answer any) {
	if call := r.calls[id]; call != nil {
		delete(r.calls, id)
		call.Answer(answer)
	}
}

func (g *leadership) serve(request any, respond func(answer any)) {
	if len(g.inbox) >= maxInbox {
		respond(op.QueueFull())
		return
	}
	g.replica.deliver(&group.Call{Request: request, Reply: func(answer any) {
		g.Fence()
		g.After(func() { respond(answer) })
	}})
}

func (g *leadership) serveRemote(machine int, e *exchange, request any) {
	c := g.callers[e.Life]
	if c == nil {
		if g.callers == nil {
			g.callers = map[uint64]*caller{}
		}
		c = &caller{held: map[uint64]struct{}{}}
		g.callers[e.Life] = c
	}
	id := e.ID
	if _, held := c.held[id]; held {
		return
	}
	if id <= c.highest {
		// It was answered, or overtaken. If its caller still waits, it sends it anew.
		g.replica.send(machine, answerPacket, &exchange{ID: id})
		return
	}
	c.highest, c.held[id] = id, struct{}{}
	g.serve(request, func(answer any) {
		delete(c.held, id)
		g.outbox.add(machine, pack(answerPacket, g.replica.id, &exchange{ID: id, Body: codec.Pack(answer)}))
	})
}
