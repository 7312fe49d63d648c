// Package service joins a shard to its side jobs, such as selling channels or holding payments for sleeping peers.
//
// A service is a type with its own state and its own stored keys. When a shard starts, each service loads those keys and
// enters in the Registry what it wants to be given. The shard then knows it only by those entries.
package service

import (
	"fmt"
	"reflect"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
)

// Phase is a point in a shard's Step.
type Phase uint8

// The phases, in their order. A shard that is catching up with the chain leaves out Prepare and Review.
const (
	// Prepare follows the reading of input. What a service offers to a channel here is signed in the same Step.
	Prepare Phase = iota
	// Advanced comes when the channels have done all that they can, and have yet to be saved.
	Advanced
	// Review follows the saving. From here on no channel may be changed.
	Review
	// Finish comes last.
	Finish
	phases
)

// Registry holds what a shard's services have asked for. Handlers of one kind run in the order in which they
// were entered. The zero value is empty.
type Registry struct {
	ticks    [phases][]func() time.Time
	blocks   []func(*chain.Block) bool
	releases []func()
	calls    byType[func(*group.Call)]
	events   byType[func(any)]
	messages byType[func(ln.NodeID, lnwire.Message)]
}

// byType has one handler for each type of input.
type byType[H any] map[reflect.Type]H

func (m *byType[H]) add(t reflect.Type, handler H) {
	if _, taken := (*m)[t]; taken {
		panic(fmt.Sprintf("two services handle %v", t))
	}
	if *m == nil {
		*m = byType[H]{}
	}
	(*m)[t] = handler
}

// OnStep has tick called in every Step. It returns when the service is next due, or the zero time if it needs no Step of its own.
func (r *Registry) OnStep(p Phase, tick func() (due time.Time)) {
	r.ticks[p] = append(r.ticks[p], tick)
}

// OnBlock has handle called with each block, after the channels. It must report whether it has stored anything
// that would be wrong if a new leader were given that block again.
func (r *Registry) OnBlock(handle func(*chain.Block) (changed bool)) {
	r.blocks = append(r.blocks, handle)
}

// OnRelease has forget called when some of the shard's slots have moved away. A service that keeps Owned rows in memory
// must drop those of the slots that are gone, and do nothing more for them.
func (r *Registry) OnRelease(forget func()) { r.releases = append(r.releases, forget) }

// OnCall has handle take the requests of one type. It must reply to each, in this Step or a later one.
func OnCall[R any](r *Registry, handle func(R, *group.Call)) {
	r.calls.add(reflect.TypeFor[R](), func(call *group.Call) { handle(call.Request.(R), call) })
}

// Answer is OnCall for a request that is answered at once.
func Answer[R, A any](r *Registry, answer func(R) A) {
	OnCall(r, func(request R, call *group.Call) { call.Reply(answer(request)) })
}

// OnEvent has handle take the events of one type, which the service posts to itself, or mails to its like on another shard.
func OnEvent[E any](r *Registry, handle func(E)) {
	r.events.add(reflect.TypeFor[E](), func(event any) { handle(event.(E)) })
}

// OnMessage has handle take the peer messages of one type, which must not be about a channel.
func OnMessage[M lnwire.Message](r *Registry, handle func(from ln.NodeID, m M)) {
	r.messages.add(reflect.TypeFor[M](), func(from ln.NodeID, m lnwire.Message) { handle(from, m.(M)) })
}

// Tick runs a phase, and returns when the first of its services is next due, or the zero time.
func (r *Registry) Tick(p Phase) (due time.Time) {
	for _, tick := range r.ticks[p] {
		due = group.Sooner(due, tick())
	}
	return due
}

// Block hands a block to the services, and reports whether any has stored something because of it.
func (r *Registry) Block(b *chain.Block) (changed bool) {
	for _, handle := range r.blocks {
		changed = handle(b) || changed
	}
	return changed
}

// Release tells the services that some slots have moved away.
func (r *Registry) Release() {
	for _, forget := range r.releases {
		forget()
	}
}

// Call reports whether a service has taken a call.
func (r *Registry) Call(call *group.Call) bool {
	handle, ok := r.calls[reflect.TypeOf(call.Request)]
	if ok {
		handle(call)
	}
	return ok
}

// Event hands an event to the service that wants it, if any does.
func (r *Registry) Event(event any) {
	if handle, ok := r.events[reflect.TypeOf(event)]; ok {
		handle(event)
	}
}

// Message reports whether a service has taken a message.
func (r *Registry) Message(from ln.NodeID, m lnwire.Message) bool {
	handle, ok := r.messages[reflect.TypeOf(m)]
	if ok {
		handle(from, m)
	}
	return ok
}
