package move

import (
	"maps"
	"slices"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// tenant is one shard that a group has started.
type tenant struct {
	app  group.App
	view *view
	// calls has those that it has not answered, by their order of arrival. Their callers would repeat them for a new
	// leader, but cannot know of a new shard.
	calls  map[uint64]*group.Call
	called uint64
	// ending says that it takes no more Steps, and is stopped once its last effects have passed the gate.
	ending bool
}

// drained is the event for that.
type drained struct{}

// admit returns what to give the shard for an event, or nil.
func (t *tenant) admit(event any) any {
	switch e := event.(type) {
	case *posted:
		if e.view != t.view {
			e.Dropped()
			return nil
		}
		return e.event
	case *group.Call:
		t.called++
		number := t.called
		t.calls[number] = e
		return &group.Call{Request: op.Unscoped(e.Request), Reply: func(answer any) { t.reply(number, answer) }}
	}
	return event
}

// reply passes over the shard's own answer to a call that has been sent on to a new owner.
func (t *tenant) reply(number uint64, answer any) {
	if call := t.calls[number]; call != nil {
		delete(t.calls, number)
		call.Reply(answer)
	}
}

func (t *tenant) end() {
	env := t.view.Env
	t.ending = true
	env.After(func() { env.Post(drained{}) })
}

// stop returns the calls that are left open.
func (t *tenant) stop() (open []any) {
	t.app.Stop()
	for _, number := range slices.Sorted(maps.Keys(t.calls)) {
		open = append(open, t.calls[number])
	}
	return open
}
