package invoices

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// An invoice that may buy a channel can also be paid by the push of a splice. Its steps are then:
//
//	open, and Owed    we have given the hub the preimage, and wait to hear whether it has collected the payment
//	arriving          it has
//	paid              the push has locked

// promised reports whether an invoice is in the first of those. It can then be neither paid, cancelled nor expired.
func (inv *invoice) promised() bool { return inv.Status == op.InvoiceOpen && inv.Owed > 0 }

var errPromised = op.Errorf(op.Unavailable, "the hub has been given the preimage for a payment, and has yet to say whether it has collected that")

// JudgeArrival answers the offer of a push, unless it cannot judge yet. If it accepts, it also returns what the hub keeps,
// and EndArrival must follow.
func (reg *Registry) JudgeArrival(from ln.NodeID, m *lnwire.ArrivalOffer) (answer *lnwire.ArrivalAnswer, kept ln.Msat) {
	answer, inv, terms := reg.checkArrival(from, m)
	if inv != nil && inv.Preimage != nil {
		answer.Preimage, inv.Owed = inv.Preimage, m.Push.Msat()
		reg.env.Delete(expiryKey(switchkit.ExpiryTime(inv.lastsUntil()), inv.Hash))
		reg.env.Put(switchkit.HashKey(keyspace.Invoices, inv.Hash), codec.Marshal(inv))
	}
	return answer, terms.Fee
}

// checkArrival checks the parts of a peer's offer as it would HTLCs. It returns no answer while it cannot judge, and
// the invoice only if they would pay it.
func (reg *Registry) checkArrival(from ln.NodeID, m *lnwire.ArrivalOffer) (answer *lnwire.ArrivalAnswer, paid *invoice, terms agreement) {
	answer = &lnwire.ArrivalAnswer{ArrivalID: m.ArrivalID}
	if reg.shard.ShardOf(m.Hash[:]) != reg.env.Self() {
		return answer, nil, terms
	}
	if reg.cannotJudge(m.Hash) {
		return nil, nil, terms
	}
	s, rivals := reg.peelArrival(m.Hash, m.Parts)
	inv := reg.invoice(m.Hash)
	if s == nil {
		answer.Failures = reg.rejectUnread(m.Hash, m.Parts)
		return answer, nil, terms
	}
	stated, _ := s.sum()
	terms = agreement{Total: s.Parts[0].Total, Fee: max(0, stated-m.Push.Msat())}
	unfit := func(p *part) bool {
		return p.Total != s.Parts[0].Total || !inv.accepts(p, reg.shard.BlocksLeft(p.Expiry))
	}
	switch {
	case inv == nil || m.Push == 0 || !reg.trusts(inv, from, terms.Total) || terms.Fee > reg.mayKeep(inv, terms.Total) || slices.ContainsFunc(s.Parts, unfit):
		answer.Failures = s.reasons((*part).rejection)
	case len(s.Parts) > 1 && slices.ContainsFunc(s.Parts, func(p *part) bool { return p.Stated >= p.Total }):
		// A hub of 0.4.0 joins one payer's whole payment to another's parts. Either may try again.
		answer.Failures = s.reasons(func(*part) onion.Failure {
			return onion.Failure{Code: onion.TemporaryNodeFailure, Cause: onion.CauseBusy}
		})
	case m.Via == ln.ChannelID{} && reg.unwanted(inv) && !reg.awaits(inv): // The cancel is about to be repeated.
		answer.Failures = s.reasons(func(*part) onion.Failure { return onion.Failure{Code: onion.TemporaryNodeFailure} })
	case len(rivals) > 0: // The hub keeps the first payer's parts, and waits for the rest of them.
		answer.Failures = make([][]byte, len(s.Parts))
		for _, i := range rivals {
			answer.Failures[i] = onion.Fail(s.Parts[i].From.Secret, s.Parts[i].timeout())
		}
	case m.Via != ln.ChannelID{} && (m.Push > m.Added || m.Push > mostPushed(stated, terms.Total)):
		// A push is only the hub's word until it locks. An honest hub opens a channel instead.
	case s.complete():
		paid = inv
	default: // A hub takes an answer with no failure for a yes, and would fund a channel.
		answer.Failures = s.reasons((*part).timeout)
	}
	return answer, paid, terms
}

// reasons fails each part of an offer.
func (s *set) reasons(why func(*part) onion.Failure) (failures [][]byte) {
	for _, p := range s.Parts {
		failures = append(failures, onion.Fail(p.From.Secret, why(p)))
	}
	return failures
}

// mostPushed is what a payment's parts state, with the little that a payer may add, rounded up. As with HTLCs, it is at most twice the total.
func mostPushed(stated, total ln.Msat) ln.Sat { return lsps.RoundUp(min(stated+stated/100, 2*total)) }

func (reg *Registry) cannotJudge(hash ln.Hash) bool {
	inv := reg.invoice(hash)
	return reg.shard.Unable() != nil || inv != nil && inv.promised()
}

// rejectUnread fails every part of a payment that peelArrival cannot take. If an onion gives no key, its payer cannot read the reason.
func (reg *Registry) rejectUnread(hash ln.Hash, parts []lnwire.ArrivalPart) (failures [][]byte) {
	if len(parts) > maxParts { // No hub holds so many, and the answer would not fit in a message.
		return nil
	}
	for i := range parts {
		var secret onion.Secret
		if htlcs := asIncoming(hash, parts[i:i+1]); htlcs != nil {
			peeled := reg.shard.Peel(htlcs)
			secret = peeled[0].Layer.Secret
			clear(peeled)
		}
		failures = append(failures, onion.Fail(secret, (&part{Height: uint32(reg.shard.Height())}).rejection()))
	}
	return failures
}

// asIncoming returns nil if an onion has the wrong size.
func asIncoming(hash ln.Hash, parts []lnwire.ArrivalPart) []htlc.Incoming {
	htlcs := make([]htlc.Incoming, len(parts))
	for i, p := range parts {
		packet, pathKey := onion.SplitPathKey(p.Onion)
		if len(packet) != lnwire.OnionSize && len(packet) != lnwire.ShortOnionSize {
			return nil
		}
		htlcs[i] = htlc.Incoming{Hash: hash, Expiry: p.Expiry, Onion: packet, PathKey: pathKey}
	}
	return htlcs
}

// peelArrival returns nil unless each part is a well-formed payment to us. rivals has the places of those that are not the first payer's.
// It makes the row of an invoice that has none yet.
func (reg *Registry) peelArrival(hash ln.Hash, parts []lnwire.ArrivalPart) (_ *set, rivals []int) {
	htlcs := asIncoming(hash, parts)
	if len(htlcs) == 0 || len(htlcs) > maxParts {
		return nil, nil
	}
	s, tag := new(set), onion.SetTag(0)
	peeled := reg.shard.Peel(htlcs)
	defer clear(peeled)
	for i, p := range peeled {
		expiry, payload := parts[i].Expiry, p.Payload
		if p.Code.Malformed() || p.Layer.Next != nil || payload == nil || payload.Payment == nil || expiry < payload.Expiry {
			return nil, nil
		}
		reg.adopt(hash, payload, false)
		if joined, ours := tag.Join(payload.Set); i == 0 {
			tag = payload.Set
		} else if tag = joined; !ours {
			rivals = append(rivals, i)
		}
		s.Parts = append(s.Parts, &part{
			From: switchkit.Upstream{Secret: p.Layer.Secret}, Hash: hash, Amount: payload.Amount, Stated: payload.Amount, Total: payload.Payment.Total,
			Expiry: expiry, Secret: &payload.Payment.Secret, Height: uint32(reg.shard.Height()),
		})
	}
	return s, rivals
}

// EndArrival takes the hub's word on an offer that JudgeArrival has accepted.
func (reg *Registry) EndArrival(m *lnwire.ArrivalResult, channel ln.ShortID, kept ln.Msat) {
	switch inv := reg.invoice(m.Hash); {
	case inv == nil || !inv.promised(): // A restore has made it unknown.
	case m.Collected:
		inv.Received, inv.FeeKept, inv.Channel, inv.Paid = inv.Owed, kept, channel, reg.shard.Date()
		reg.shard.Feed.Post(ledger.Owed(inv.Paid, channel, inv.Hash, -inv.Owed))
		reg.setStatus(inv, op.InvoiceArriving)
	default:
		inv.Owed, inv.Revealed = 0, format.Has(format.DistrustedInvoices)
		reg.storeStatus(inv, op.InvoiceOpen) // It has read as open all along.
	}
}

// Lacks returns what an invoice of this shard's is still owed, and the channel by which it was paid.
func (reg *Registry) Lacks(hash ln.Hash) (ln.Msat, ln.ShortID) {
	if reg.shard.ShardOf(hash[:]) != reg.env.Self() {
		return 0, 0
	}
	inv := reg.invoice(hash)
	if inv == nil {
		return 0, 0
	}
	return max(inv.Owed, inv.Reversed), inv.Channel
}

// creditPush takes money that has reached a channel for an invoice that is arriving.
func (reg *Registry) creditPush(inv *invoice, amount ln.Msat) {
	inv.Owed = max(0, inv.Owed-amount)
	if inv.Owed == 0 {
		reg.setStatus(inv, op.InvoicePaid)
	} else {
		reg.env.Put(switchkit.HashKey(keyspace.Invoices, inv.Hash), codec.Marshal(inv))
	}
}
