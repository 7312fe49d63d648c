package payer

import (
	"math/rand/v2"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
)

// An onion has 1,366 bytes, and is needed again only if a leader dies before the peer has it. So neither the mail nor the
// channel stores one that we have built. The payment stores the seed of its keys, and builds it again when it is recalled.

// OnionSeed decides the session keys of one HTLC's onions. It is zero if the format stores the onion itself.
type OnionSeed [32]byte

// seeded is an Env whose randomness comes from a seed.
type seeded struct {
	group.Env
	rand *rand.ChaCha8
}

func (e *seeded) Rand() *rand.ChaCha8 { return e.rand }

// Seeded is Outgoing with a new seed, from which Rebuild makes the same onion.
func (r Route) Seeded(env group.Env, to *Recipient, amount ln.Msat) (*htlc.Outgoing, []onion.Secret, OnionSeed, *op.Error) {
	var seed OnionSeed
	_, _ = env.Rand().Read(seed[:]) // It cannot fail.
	env = &seeded{env, rand.NewChaCha8(seed)}
	o, secrets, refusal := r.Outgoing(env, to, amount)
	return o, secrets, seed, refusal
}

// Rebuild returns nil unless it can make an onion whose failures those secrets will read.
func (r Route) Rebuild(env group.Env, to *Recipient, amount ln.Msat, secrets []onion.Secret, seed OnionSeed) []byte {
	if seed == (OnionSeed{}) {
		return nil
	}
	o, again, refusal := r.Outgoing(&seeded{env, rand.NewChaCha8(seed)}, to, amount)
	if refusal != nil || !slices.Equal(again, secrets) {
		return nil
	}
	return o.Onion
}

// Onion builds that of an open part again, or returns nil.
func (py *Payer) Onion(origin htlc.Part) []byte {
	p := py.payments[origin.Of]
	if p == nil {
		return nil
	}
	pt := p.find(origin.Number)
	if pt == nil || pt.State != open {
		return nil
	}
	return pt.Route.Rebuild(py.env, &p.To, pt.Delivered, pt.Secrets, pt.Seed)
}
