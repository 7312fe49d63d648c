package payments

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/recovery/restore"
)

// A keysend's key is bound before its payment is admitted. A resumed wallet that did so before its peers had answered would
// afterwards take the key for one that it has never lost, so the binding waits for them.

// holdKeyFor is as long as the payment itself would wait.
const holdKeyFor = 15 * time.Second

type heldKey struct {
	call  *group.Call
	until time.Time
}

// holdsKey reports whether a binding waits.
func (snd *Sender) holdsKey(c *group.Call, b *op.BindKey) bool {
	if !b.NoHistory || len(b.Salt) != op.TaggedSaltSize || !snd.restore.Unconfirmed() || snd.Begun(b) {
		return false
	}
	if len(snd.heldKeys) < maxWaiting {
		snd.heldKeys = append(snd.heldKeys, heldKey{c, snd.env.Now().Add(holdKeyFor)})
	} else {
		c.Reply(restore.ErrUnconfirmed)
	}
	return true
}

// Tick answers those that need wait no longer, and returns when the next is due.
func (snd *Sender) Tick() (wake time.Time) {
	snd.heldKeys = slices.DeleteFunc(snd.heldKeys, func(h heldKey) bool {
		switch {
		case !snd.restore.Unconfirmed():
			snd.Call(h.call)
		case h.until.After(snd.env.Now()):
			wake = group.Sooner(wake, h.until)
			return false
		default:
			h.call.Reply(restore.ErrUnconfirmed)
		}
		return true
	})
	return wake
}
