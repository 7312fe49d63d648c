package sim

import (
	"crypto/sha256"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/crypto/curve"
)

// This file has the rule for blinded paths: whatever has gone wrong, and whatever the hub has been through, the payer is
// told only invalid_onion_blinding, by the hub.

// blind has a forward go along a path that begins at the hub. That names the payee by its channel or by its id.
func (w *world) blind(p *payment) {
	hint, payee, pathID := p.order.Hints[0][0], p.to.node.ring.NodeID(), w.secret()
	if hint.Channel == 0 {
		return
	}
	hop := onion.HopData{Channel: &hint.Channel, Relay: &hint.Policy}
	if w.oneIn(2) {
		hop.Channel, hop.Next = nil, &payee
	}
	hops := []onion.Hop{{Node: hint.Node, Payload: hop.Encode()}, {Node: payee, Payload: (&onion.HopData{PathID: pathID[:]}).Encode()}}
	path, err := onion.Blind(curve.NewBatch(), w.secret(), hops)
	if err != nil {
		panic(err) // the keys are the nodes' own
	}
	terms := hint.Policy
	terms.ExpiryDelta += uint16(p.order.FinalDelta)
	p.order.Paths = []ln.PaymentPath{{Path: path, Policy: terms, MinHTLC: 1, MaxHTLC: ln.MaxMoney.Msat()}}
	p.order.Secret, p.order.ShortOnion, p.order.LocalOnion = onion.PathSecret(pathID[:]), false, false
}

// blindedAdd is an HTLC of a blinded payment, as its sender offered it.
type blindedAdd struct {
	hash  ln.Hash
	onion []byte
	// inside says that it came with a path key.
	inside bool
}

// checkBlinded takes each message that e sends.
func (e *end) checkBlinded(message lnwire.Message) {
	switch m := message.(type) {
	case *lnwire.UpdateAddHTLC:
		delete(e.blindedAdds, m.HTLC)
		if p := e.byHash[m.Hash]; p != nil && len(p.order.Paths) > 0 {
			if e.blindedAdds == nil {
				e.blindedAdds = map[uint64]blindedAdd{}
			}
			e.blindedAdds[m.HTLC] = blindedAdd{m.Hash, m.Onion, m.PathKey != nil}
		}
	case *lnwire.UpdateFulfillHTLC:
		if e.other().blindedAdds[m.HTLC].inside {
			e.count("blinded payments claimed")
		}
	case *lnwire.UpdateFailMalformedHTLC:
		if add := e.other().blindedAdds[m.HTLC]; add.inside && onion.Code(m.Code) != onion.InvalidBlinding {
			e.fail("%v fails the blinded HTLC %d as %v", e, m.HTLC, onion.Code(m.Code))
		}
	case *lnwire.UpdateFailHTLC:
		if add, blinded := e.other().blindedAdds[m.HTLC]; blinded {
			e.checkConcealed(add, m)
		}
	}
}

func (e *end) checkConcealed(add blindedAdd, m *lnwire.UpdateFailHTLC) {
	layer, _ := onion.Peel(curve.NewBatch(), e.node.ring.NodeKey(), add.onion, add.hash[:])
	_, failure, err := onion.Unwrap([]onion.Secret{layer.Secret}, m.Reason)
	if add.inside || err != nil || failure != (onion.Failure{Code: onion.InvalidBlinding, OnionHash: sha256.Sum256(add.onion)}) {
		e.fail("%v shows why the blinded HTLC %d has failed: %+v, %v", e, m.HTLC, failure, err)
	}
	e.count("blinded failures concealed")
}
