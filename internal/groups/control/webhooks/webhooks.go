// Package webhooks is the part of the control group that keeps the webhooks, and how far each has got. Package app/webhook delivers them.
package webhooks

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// Max bounds a node's webhooks, since each reads every shard's events.
const Max = 8

// Registry belongs to the control group's App. All its state is in the store.
type Registry struct {
	env    group.Env
	assign func([]op.Webhook)
}

// Open takes the webhooks over from the last leader. assign, which may be nil, is given them all, then and whenever one is made or deleted.
func Open(env group.Env, assign func([]op.Webhook)) *Registry {
	r := &Registry{env: env, assign: assign}
	r.changeAll(func(*op.Webhook) {})
	return r
}

// Restored lets the restored node's new admin token adopt the webhooks, but for those that a rotation had stopped.
func (r *Registry) Restored() {
	r.changeAll(func(w *op.Webhook) {
		if !w.Rotated {
			w.Issuer = 0
		}
	})
}

// LostEvents has each webhook sent a gap. Its cursor is as old as the disk, so nothing else would show one.
func (r *Registry) LostEvents() {
	r.changeAll(func(w *op.Webhook) { w.Progress.OweGap(r.env.Now()) })
}

// changeAll also ends the leases, so that new senders begin from what is stored.
func (r *Registry) changeAll(change func(*op.Webhook)) {
	hooks := r.all()
	for _, w := range hooks {
		change(&w)
		w.Lease = r.env.Rand().Uint64()
		r.save(&w)
	}
	if len(hooks) > 0 {
		r.announce()
	}
}

// Call reports whether a call was the Registry's to answer.
func (r *Registry) Call(call *group.Call) bool {
	switch q := call.Request.(type) {
	case *op.CreateWebhook:
		call.Reply(r.create(q.Webhook))
	case *op.DeleteWebhook:
		call.Reply(r.delete(q.Name))
	case *op.GetWebhooks:
		call.Reply(&op.Webhooks{Webhooks: r.all()})
	case *op.AdvanceWebhook:
		call.Reply(r.advance(q))
	case *op.ReviewWebhooks:
		r.review(q.Issuers)
		call.Reply(&op.Done{})
	default:
		return false
	}
	return true
}

func key(name string) []byte { return []byte(keyspace.Webhooks + name) }

func (r *Registry) all() (hooks []op.Webhook) {
	for _, w := range group.All[op.Webhook](r.env, key("")) {
		hooks = append(hooks, *w)
	}
	return hooks
}

func (r *Registry) load(name string) *op.Webhook {
	data := r.env.Get(key(name))
	if data == nil {
		return nil
	}
	return codec.Stored[op.Webhook](data)
}

func (r *Registry) save(w *op.Webhook) { r.env.Put(key(w.Name), codec.Marshal(w)) }

func (r *Registry) announce() {
	if r.assign != nil {
		hooks := r.all()
		r.env.After(func() { r.assign(hooks) })
	}
}

func (r *Registry) create(w op.Webhook) any {
	switch old := r.load(w.Name); {
	case old != nil && old.URL == w.URL && slices.Equal(old.Events, w.Events):
		r.reissue(old, w.Issuer)
		return old
	case old != nil:
		return &op.Error{Code: op.Conflict, Field: "name", Message: "is that of a webhook with another URL or other events"}
	case len(r.all()) >= Max:
		return op.Errorf(op.Invalid, "a node can have %d webhooks; delete one first", Max)
	}
	w.Created, w.Nonce, w.Lease = r.env.Now(), r.env.Rand().Uint64(), r.env.Rand().Uint64()
	r.save(&w)
	r.announce()
	return &w
}

func (r *Registry) review(issuers []uint64) {
	for _, w := range r.all() {
		issuer := cmp.Or(w.Issuer, issuers[len(issuers)-1])
		if rotated := !slices.Contains(issuers, issuer); issuer != w.Issuer || rotated != w.Rotated {
			w.Issuer, w.Rotated = issuer, rotated
			r.save(&w)
		}
	}
}

// reissue hands a webhook to another admin token. The last one could read its secret, so that changes.
func (r *Registry) reissue(w *op.Webhook, issuer uint64) {
	if issuer == 0 || issuer == w.Issuer {
		return
	}
	if w.Issuer != 0 {
		w.Nonce = r.env.Rand().Uint64()
	}
	w.Issuer, w.Rotated, w.Lease = issuer, false, r.env.Rand().Uint64()
	r.save(w)
	r.announce()
}

func (r *Registry) delete(name string) any {
	if r.load(name) == nil {
		return &op.Error{Code: op.NotFound, Field: "name", Message: "is not that of a webhook"}
	}
	r.env.Delete(key(name))
	r.announce()
	return &op.Done{}
}

func (r *Registry) advance(q *op.AdvanceWebhook) any {
	w := r.load(q.Name)
	if w == nil || w.Lease != q.Lease {
		return op.Errorf(op.NotFound, "the webhook has been deleted, or has another sender")
	}
	w.Progress = q.Progress
	r.save(w)
	return &op.Done{}
}
