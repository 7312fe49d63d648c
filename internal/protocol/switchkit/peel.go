package switchkit

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
)

// Peeling is what came of one onion.
type Peeling struct {
	Layer onion.Layer
	Code  onion.Code
	// Payload is nil if it could not be read.
	Payload *onion.Payload
	// Inner is our layer of a trampoline onion. It is nil if there is none, or if it could not be opened.
	Inner *onion.Layer
	// Introduces says that a blinded path begins at this node.
	Introduces bool
}

func (p *Peeling) IsTrampoline() bool {
	return p.Layer.Next == nil && p.Payload != nil && p.Payload.Trampoline != nil
}

// Peel takes our layer off each onion, in one batch. The result is good until the next call.
func (s *Shard) Peel(htlcs []htlc.Incoming) []Peeling {
	peeled, b := slices.Grow(s.peeled[:0], len(htlcs))[:len(htlcs)], s.Env.Curve()
	b.Each(len(htlcs), func(i int) {
		p := &peeled[i]
		*p = Peeling{}
		if htlcs[i].PathKey != nil {
			p.Layer, p.Payload = onion.PeelInside(b, s.Key, blindedHTLC(&htlcs[i]))
			return
		}
		if onion.IsLocalRelay(htlcs[i].Onion) {
			*p = localRelay(&htlcs[i])
			return
		}
		p.Layer, p.Code = onion.PeelPayment(b, s.Key, htlcs[i].Onion, htlcs[i].Hash[:])
		p.Payload, _ = onion.DecodePayload(p.Layer.Payload)
		if p.Payload == nil && p.Code == 0 {
			p.Payload, p.Introduces = onion.Unblinded(b, s.Key, blindedHTLC(&htlcs[i]), &p.Layer)
		}
		if p.IsTrampoline() {
			p.Inner = s.peelInner(*p.Payload.Trampoline, &htlcs[i].Hash)
		}
	})
	s.peeled = peeled
	return peeled
}

func blindedHTLC(in *htlc.Incoming) onion.Incoming {
	return onion.Incoming{Amount: in.Amount, Expiry: in.Expiry, Hash: in.Hash, Packet: in.Onion, PathKey: in.PathKey}
}

// localRelay reads such a packet as a trampoline onion whose outer payload repeats the HTLC's terms.
func localRelay(in *htlc.Incoming) Peeling {
	outer, inner := onion.ReadLocalRelay(in.Onion)
	return Peeling{Layer: onion.Layer{Secret: outer}, Payload: &onion.Payload{Amount: in.Amount, Expiry: in.Expiry, Trampoline: new(in.Onion)}, Inner: &inner}
}

// peelInner returns nil if a trampoline onion cannot be opened.
func (s *Shard) peelInner(packet []byte, hash *ln.Hash) *onion.Layer {
	inner, code := onion.Peel(s.Env.Curve(), s.Key, packet, hash[:])
	if code != 0 {
		return nil
	}
	return &inner
}

// ForgetPeeled frees the room of an unusually large batch.
func (s *Shard) ForgetPeeled() { s.peeled = nil }

// IsForward reports whether the onion goes on, and names the next channel.
func (p *Peeling) IsForward() bool {
	return p.Payload != nil && p.Layer.Next != nil && p.Payload.Channel != nil
}
