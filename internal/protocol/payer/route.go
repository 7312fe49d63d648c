package payer

import (
	"errors"
	"math"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Recipient is what an invoice or a keysend says of the payee.
type Recipient struct {
	Payee ln.NodeID `cbor:"1,keyasint,omitzero"`
	Hash  ln.Hash   `cbor:"2,keyasint,omitzero"`
	// Total is what all parts add up to at the payee, whoever sends them.
	Total    ln.Msat      `cbor:"3,keyasint,omitzero"`
	Secret   [32]byte     `cbor:"4,keyasint,omitzero"`
	Metadata []byte       `cbor:"5,keyasint,omitempty"`
	Keysend  *ln.Preimage `cbor:"6,keyasint,omitzero"`
	Hints    [][]ln.Hop   `cbor:"7,keyasint,omitempty"`
	// MultiPart and ShortOnion say what the payee takes.
	MultiPart  bool `cbor:"8,keyasint,omitzero"`
	ShortOnion bool `cbor:"9,keyasint,omitzero"`
	// LocalOnion is as in op.Pay. Stored payments use full onions.
	LocalOnion bool `cbor:"-"`
	// Expiry is that of the HTLCs which reach the payee, and FinalDelta the blocks that it wants left of them.
	Expiry     uint32 `cbor:"10,keyasint,omitzero"`
	FinalDelta uint32 `cbor:"11,keyasint,omitzero"`
	// Set goes into each HTLC that is only a part.
	Set onion.SetTag `cbor:"12,keyasint,omitzero"`
	// Paths are the payee's blinded ones, for which the Hints then stand. firstPath is the next to give a trampoline.
	Paths     []ln.PaymentPath `cbor:"40,keyasint,omitempty"`
	firstPath int
}

// Route leads from one of our channels through Hops, which may be none, to the payee.
type Route struct {
	// Channel is zero if any channel to the first node will do.
	Channel ln.ShortID `cbor:"1,keyasint,omitzero"`
	Hops    []ln.Hop   `cbor:"2,keyasint,omitempty"`
	Payee   ln.NodeID  `cbor:"3,keyasint,omitzero"`
	// Trampoline says that the only hop finds its own way to the payee, and that its Policy is its price for that.
	Trampoline bool `cbor:"4,keyasint,omitzero"`
	// Local says that such a hop gets a local onion, if the payee's details fit in one.
	Local bool `cbor:"5,keyasint,omitzero"`
}

// Node counts from our peer, at 0.
func (r Route) Node(i int) ln.NodeID {
	if i < len(r.Hops) {
		return r.Hops[i].Node
	}
	return r.Payee
}

// Cost returns what we must send for the payee to get amount, and the blocks that the hops add to its expiry.
func (r Route) Cost(amount ln.Msat) (sent ln.Msat, blocks uint32, err *op.Error) {
	return r.walk(amount, 0, func(int, ln.Msat, uint32) {})
}

// walk works back from the payee, and shows visit what each hop is to pass on. It returns the terms of our own HTLC.
func (r Route) walk(amount ln.Msat, expiry uint32, visit func(hop int, amount ln.Msat, expiry uint32)) (ln.Msat, uint32, *op.Error) {
	most := ln.MaxMoney.Msat()
	for i, hop := range slices.Backward(r.Hops) {
		// Hints come from strangers. These bounds keep a fee from being negative, and the sums from overflowing.
		if hop.Policy.FeePPM > 1e6 || hop.Policy.BaseFee < 0 || hop.Policy.BaseFee > most || amount < 0 || amount > most {
			return 0, 0, op.Errorf(op.NoRoute, "the fee of node %v is out of range", hop.Node)
		}
		if expiry > math.MaxUint32-uint32(hop.Policy.ExpiryDelta) {
			return 0, 0, op.Errorf(op.NoRoute, "the expiry at node %v is out of range", hop.Node)
		}
		visit(i, amount, expiry)
		amount += hop.Policy.Fee(amount)
		expiry += uint32(hop.Policy.ExpiryDelta)
	}
	return amount, expiry, nil
}

// AddHTLC makes the HTLC that brings the payee amount, without its origin. Every onion that the node sends as a payer
// is built here. The secrets are needed to read a failure.
func (r Route) Outgoing(env group.Env, to *Recipient, amount ln.Msat) (*htlc.Outgoing, []onion.Secret, *op.Error) {
	hops := make([]onion.Hop, len(r.Hops)+1)
	var next lnwire.NextHop
	sent, expiry, refusal := r.walk(amount, to.Expiry, func(i int, amount ln.Msat, expiry uint32) {
		if i == 0 {
			next = lnwire.NextHop{Channel: r.Hops[0].Channel, Amount: amount}
		}
		payload := onion.Payload{Amount: amount, Expiry: expiry, Channel: &r.Hops[i].Channel}
		hops[i] = onion.Hop{Node: r.Hops[i].Node, Payload: payload.Encode()}
	})
	if refusal != nil {
		return nil, nil, refusal
	}
	o := &htlc.Outgoing{Channel: r.Channel, Peer: r.Node(0), Amount: sent, Hash: to.Hash, Expiry: expiry, Next: next}

	var secrets []onion.Secret
	var err error
	switch {
	case r.Trampoline:
		o.Onion, secrets, err = r.trampolineOnion(env, o, to, amount)
	case r.blinded():
		path, refusal := to.blindedHops(r, amount)
		if refusal != nil {
			return nil, nil, refusal
		}
		if len(r.Hops) == 1 { // Our peer's next channel is the payee's secret.
			o.Next = lnwire.NextHop{}
		}
		o.Onion, secrets, err = to.wrap(env, append(hops[:len(r.Hops)-1], path...))
	default:
		hops[len(r.Hops)] = onion.Hop{Node: r.Payee, Payload: to.payload(amount)}
		o.Onion, secrets, err = to.wrap(env, hops)
	}
	if err != nil {
		return nil, nil, op.Errorf(op.NoRoute, "%v", err)
	}
	return o, secrets, nil
}

// wrap builds the cheapest onion that the payee takes. Nothing is known of any nodes between our peer and the payee.
func (to *Recipient) wrap(env group.Env, hops []onion.Hop) ([]byte, []onion.Secret, error) {
	session, size := curve.NewSecret(env.Rand()), onion.PaymentSize
	switch {
	case !to.ShortOnion || len(hops) > 2:
	case to.LocalOnion && onion.FitsLocal(hops):
		return onion.BuildLocal(env.Curve(), session, hops, to.Hash[:])
	case onion.Fits(onion.ShortSize, hops):
		size = onion.ShortSize
	}
	return onion.Build(env.Curve(), size, session, hops, to.Hash[:])
}

func (to *Recipient) payload(amount ln.Msat) []byte {
	last := onion.Payload{Amount: amount, Expiry: to.Expiry, Metadata: to.Metadata, Keysend: to.Keysend, Set: to.tagFor(amount)}
	if to.Keysend == nil {
		last.Payment = &onion.PaymentData{Secret: to.Secret, Total: to.Total}
	}
	return last.Encode()
}

func (to *Recipient) tagFor(amount ln.Msat) onion.SetTag {
	if amount < to.Total {
		return to.Set
	}
	return 0
}

// maxInnerOnion is what a payment's packet has left after the outer payload's other records, at their longest.
const maxInnerOnion = 1300 - (3 + 32) - (2 + 8) - (2 + 4) - (1 + 3)

func fitsInnerOnion(payload *onion.TrampolinePayload) bool {
	return onion.Fits(maxInnerOnion, []onion.Hop{{Payload: payload.Encode()}})
}

// trampolineTerms has all but the ways to the payee.
func (to *Recipient) trampolineTerms(amount ln.Msat) *onion.TrampolinePayload {
	payload := &onion.TrampolinePayload{Amount: amount, Expiry: to.Expiry, Payment: onion.PaymentData{Secret: to.Secret, Total: to.Total}, Set: to.tagFor(amount)}
	if to.MultiPart {
		payload.Features = payload.Features.Offer(lnwire.BasicMPP)
	}
	return payload
}

// forTrampoline returns the payee's details with as many hints or blinded paths as fit. An invoice lists its best first.
func (to *Recipient) forTrampoline(amount ln.Msat) *onion.TrampolinePayload {
	payload := to.trampolineTerms(amount)
	if len(to.Paths) > 0 {
		to.fitPaths(payload)
		return payload
	}
	payload.Payee, payload.Metadata, payload.Hints = to.Payee, to.Metadata, to.Hints
	for len(payload.Hints) > 0 && !fitsInnerOnion(payload) {
		payload.Hints = payload.Hints[:len(payload.Hints)-1]
	}
	return payload
}

// trampolineOnion wraps the payee's details for our peer twice. The secrets are the outer and the inner one.
func (r Route) trampolineOnion(env group.Env, o *htlc.Outgoing, to *Recipient, amount ln.Msat) ([]byte, []onion.Secret, error) {
	payload := to.forTrampoline(amount)
	if len(to.Paths) > 0 && len(payload.Paths) == 0 {
		return nil, nil, errors.New("the payee's blinded paths are too long for a trampoline's onion")
	}
	hops := []onion.Hop{{Node: o.Peer, Payload: payload.Encode()}}
	session := curve.NewSecret(env.Rand())
	if r.Local {
		if packet, secrets := onion.BuildLocalRelay(session, hops[0].Payload); packet != nil {
			return packet, secrets, nil
		}
	}
	inner, innerSecrets, err := onion.Build(env.Curve(), onion.SizeFor(hops), session, hops, o.Hash[:])
	if err != nil {
		return nil, nil, err
	}
	outer := onion.Payload{Amount: o.Amount, Expiry: o.Expiry, Trampoline: &inner}
	hops[0].Payload = outer.Encode()
	packet, secrets, err := onion.Build(env.Curve(), onion.PaymentSize, curve.NewSecret(env.Rand()), hops, o.Hash[:])
	return packet, append(secrets, innerSecrets...), err
}

// ErrFeeLimit refuses a route that charges too much.
func ErrFeeLimit(fee, limit ln.Msat) *op.Error {
	err := op.Errorf(op.NoRoute, "the route charges %d msat, and the limit is %d", fee, limit)
	err.Field = "fee_limit_msat"
	return err
}
