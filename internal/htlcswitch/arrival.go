package htlcswitch

import (
	"slices"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
)

// An invoice that may buy a channel can also be paid by the push of a splice. Its steps are then:
//
//	open, and Owed    we have given the hub the preimage, and wait to hear whether it has collected the payment
//	arriving          it has
//	paid              the push has locked

// promised reports whether an invoice is in the first of those. It can then be neither paid, cancelled nor expired.
func (inv *invoice) promised() bool { return inv.Status == op.InvoiceOpen && inv.Owed > 0 }

var errPromised = op.Errorf(op.Unavailable, "the hub has been given the preimage for a payment, and has yet to say whether it has collected that")

// JudgeArrival checks the parts of a peer's offer as it would HTLCs. It returns no answer while it cannot judge. If it accepts,
// it also returns what the hub keeps, and EndArrival must follow.
func (sw *Switch) JudgeArrival(from ln.NodeID, m *lnwire.ArrivalOffer) (answer *lnwire.ArrivalAnswer, kept ln.Msat) {
	answer = &lnwire.ArrivalAnswer{ArrivalID: m.ArrivalID}
	if sw.shardOf(m.Hash[:]) != sw.env.Self() {
		return answer, 0
	}
	inv := sw.invoice(m.Hash)
	if sw.unable() != nil || inv != nil && inv.promised() {
		return nil, 0
	}
	s, rivals := sw.peelArrival(m)
	if s == nil {
		return answer, 0
	}
	stated, _ := s.sum()
	kept = max(0, stated-m.Push.Msat())
	unfit := func(p *part) bool { return p.Total != s.Parts[0].Total || !inv.accepts(p, sw.blocksLeft(p.Expiry)) }
	switch {
	case inv == nil || !inv.orderedFrom(from) || kept > inv.OpeningFee || slices.ContainsFunc(s.Parts, unfit):
		for _, p := range s.Parts {
			answer.Failures = append(answer.Failures, onion.Fail(p.From.Secret, p.rejection()))
		}
	case len(s.Parts) > 1 && slices.ContainsFunc(s.Parts, func(p *part) bool { return p.Stated >= p.Total }):
		// A hub of 0.4.0 joins one payer's whole payment to another's parts. Either may try again.
		for _, p := range s.Parts {
			answer.Failures = append(answer.Failures, onion.Fail(p.From.Secret, onion.Failure{Code: onion.TemporaryNodeFailure, Cause: onion.CauseBusy}))
		}
	case len(rivals) > 0: // The hub keeps the first payer's parts, and waits for the rest of them.
		answer.Failures = make([][]byte, len(s.Parts))
		for _, i := range rivals {
			answer.Failures[i] = onion.Fail(s.Parts[i].From.Secret, s.Parts[i].timeout())
		}
	case s.complete() && inv.Preimage != nil:
		answer.Preimage, inv.Owed = inv.Preimage, m.Push.Msat()
		sw.env.Delete(expiryKey(expiryTime(inv.Expires), inv.Hash))
		sw.env.Put(hashKey(keyspace.Invoices, inv.Hash), codec.Marshal(inv))
	}
	return answer, kept
}

// peelArrival returns nil unless each part is a well-formed payment to us. rivals has the places of those that are not the first payer's.
func (sw *Switch) peelArrival(m *lnwire.ArrivalOffer) (_ *set, rivals []int) {
	if len(m.Parts) == 0 || len(m.Parts) > maxParts || m.Push == 0 {
		return nil, nil
	}
	htlcs := make([]htlc.Incoming, len(m.Parts))
	for i, p := range m.Parts {
		if len(p.Onion) != lnwire.OnionSize && len(p.Onion) != lnwire.ShortOnionSize {
			return nil, nil
		}
		htlcs[i] = htlc.Incoming{Hash: m.Hash, Onion: p.Onion}
	}
	s, tag := new(set), onion.SetTag(0)
	peeled := sw.peel(htlcs)
	defer clear(peeled)
	for i, p := range peeled {
		expiry, payload := m.Parts[i].Expiry, p.payload
		if p.code.Malformed() || p.layer.Next != nil || payload == nil || payload.Payment == nil || expiry < payload.Expiry {
			return nil, nil
		}
		if joined, ours := tag.Join(payload.Set); i == 0 {
			tag = payload.Set
		} else if tag = joined; !ours {
			rivals = append(rivals, i)
		}
		s.Parts = append(s.Parts, &part{
			From: upstream{Secret: p.layer.Secret}, Hash: m.Hash, Amount: payload.Amount, Stated: payload.Amount, Total: payload.Payment.Total,
			Expiry: expiry, Secret: &payload.Payment.Secret, Height: uint32(sw.channels.Height()),
		})
	}
	return s, rivals
}

// EndArrival takes the hub's word on an offer that JudgeArrival has accepted.
func (sw *Switch) EndArrival(m *lnwire.ArrivalResult, channel ln.ShortID, kept ln.Msat) {
	switch inv := sw.invoice(m.Hash); {
	case inv == nil || !inv.promised(): // A restore has made it unknown.
	case m.Collected:
		inv.Received, inv.FeeKept, inv.Channel, inv.Paid = inv.Owed, kept, channel, sw.env.Now()
		sw.cfg.Feed.Post(ledger.Owed(inv.Paid, channel, inv.Hash, -inv.Owed))
		sw.setStatus(inv, op.InvoiceArriving)
	default:
		inv.Owed = 0
		sw.storeStatus(inv, op.InvoiceOpen) // It has read as open all along.
	}
}

// Lacks returns what an invoice of this shard's is still owed, and the channel by which it was paid.
func (sw *Switch) Lacks(hash ln.Hash) (ln.Msat, ln.ShortID) {
	if sw.shardOf(hash[:]) != sw.env.Self() {
		return 0, 0
	}
	inv := sw.invoice(hash)
	if inv == nil {
		return 0, 0
	}
	return max(inv.Owed, inv.Reversed), inv.Channel
}

// creditPush takes money that has reached a channel for an invoice that is arriving.
func (sw *Switch) creditPush(inv *invoice, amount ln.Msat) {
	inv.Owed = max(0, inv.Owed-amount)
	if inv.Owed == 0 {
		sw.setStatus(inv, op.InvoicePaid)
	} else {
		sw.env.Put(hashKey(keyspace.Invoices, inv.Hash), codec.Marshal(inv))
	}
}
