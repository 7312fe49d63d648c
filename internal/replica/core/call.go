package core

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/op"
)

// callPatience is how many ticks pass before a call to another machine is sent again, in case it or
// its answer was lost. The leader ignores the repeat of a call that it still holds.
const callPatience = 20

// Call is a request from this machine to a group, wherever that leads. As an Input it is made, and
// repeated to each new leader until it is answered or cancelled.
type Call struct {
	Group   GroupID
	Request any
	// Answer is called at most once, and must not block.
	Answer func(answer any)

	id     uint64
	waited int // ticks since it was sent
}

// remoteCall names a call that another machine made.
type remoteCall struct {
	machine int
	id      uint64
}

func errBusy() *op.Error { return op.Errorf(op.Busy, "too many requests are waiting") }

// Enter makes the call.
func (call *Call) Enter(c *Core) {
	r := c.group(call.Group)
	if len(r.calls) >= maxInbox {
		call.Answer(errBusy())
		return
	}
	if r.calls == nil {
		r.calls = map[uint64]*Call{}
	}
	c.lastCall++
	call.id = c.lastCall
	r.calls[call.id] = call
	r.dispatch(call)
}

// Cancel stops repeating a call. The App may act on it all the same.
func (c *Core) Cancel(call *Call) { delete(c.group(call.Group).calls, call.id) }

func (r *replica) dispatch(call *Call) {
	call.waited = 0
	switch r.leader {
	case Nobody:
	case r.core.Self:
		r.reign.serve(call.Request, func(answer any) { r.answered(call.id, answer) })
	default:
		r.send(r.leader, callPacket, &exchange{ID: call.id, Body: codec.Pack(call.Request)})
	}
}

// repeatCalls sends again the calls that have waited for more than patience ticks.
func (r *replica) repeatCalls(patience int) {
	var late []*Call
	for _, call := range r.calls {
		if call.waited++; call.waited > patience {
			late = append(late, call)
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

func (g *reign) serve(request any, respond func(answer any)) {
	if len(g.inbox) >= maxInbox {
		respond(errBusy())
		return
	}
	g.replica.deliver(&group.Call{Request: request, Reply: func(answer any) {
		g.Fence()
		g.After(func() { respond(answer) })
	}})
}

func (g *reign) serveRemote(call remoteCall, request any) {
	if _, held := g.serving[call]; held {
		return
	}
	if g.serving == nil {
		g.serving = map[remoteCall]struct{}{}
	}
	g.serving[call] = struct{}{}
	g.serve(request, func(answer any) {
		delete(g.serving, call)
		g.replica.send(call.machine, answerPacket, &exchange{ID: call.id, Body: codec.Pack(answer)})
	})
}
