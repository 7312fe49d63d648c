package move

import (
	"maps"
	"slices"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
)

// Releaser is a shard that can go on running when it has handed some of its slots over, so that its other peers stay connected.
type Releaser interface {
	// Release is called between Steps, when the shard's directory and store no longer have those slots. If it returns
	// false, the shard is replaced.
	Release() bool
}

// Preparer is a shard with something to store before it hands slots over.
type Preparer interface {
	// PrepareHandover follows the shard's last Step with those slots. What it writes reaches the target ahead of the handover.
	PrepareHandover()
}

func (h *host) prepareHandover() {
	if !h.serving() {
		return
	}
	if app, able := h.tenant.app.(Preparer); able {
		app.PrepareHandover()
	}
}

// release reports whether the shard has let go of the slots that were handed over in this Step, and goes on.
func (h *host) release() bool {
	t, left := h.tenant, h.dir.Mine()
	app, able := t.app.(Releaser)
	if !able || !h.Out.handedOver() || len(left) == 0 || t.view.epoch != h.epoch() || !slices.Equal(left, t.view.slots.Without(h.Out.Move.Slots)) {
		return false
	}
	t.view.slots, t.view.watchful = left, true
	if !app.Release() {
		return false
	}
	for _, number := range slices.Sorted(maps.Keys(t.calls)) {
		request := t.calls[number].Request
		if wrong := op.Misdirected(request, h.dir); wrong != nil {
			t.reply(number, wrong)
		} else if h.outOfScope(request) {
			t.reply(number, &slot.WrongGroup{Map: h.dir.Map})
		}
	}
	h.react()
	h.remind()
	return true
}
