package sim

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// fate is where the money of a payment went on one channel, by the wire and the chain alone.
type fate string

const (
	returned  fate = "returned" // or never offered
	delivered fate = "delivered"
	burnt     fate = "left to the miners" // it had no output in the commitment that closed the channel
	unclaimed fate = "unclaimed"
)

// fateOf follows the HTLCs with a hash that this end has offered, once the channel is closed. It also
// returns the last of them.
func (e *end) fateOf(hash ln.Hash) (fate, update) {
	f, tx := e.current()
	s := e.sheet()
	if tx != nil {
		for _, owner := range e.ends {
			if number, own := owner.numbers[tx.TxHash()]; own {
				s = owner.contents[number].sheet(f.balances, e.proposal.FeeRate)
			}
		}
	}
	same := func(u update) bool { return u.hash == hash }
	if i := slices.IndexFunc(s.paid[e.side], same); i >= 0 {
		return delivered, s.paid[e.side][i]
	}
	i := slices.IndexFunc(s.open[e.side], same)
	if i < 0 {
		return returned, e.offered[hash]
	}
	u := s.open[e.side][i]
	if u.amount.Sat() < e.proposal.DustLimit {
		return burnt, u
	}
	for index, out := range tx.TxOut {
		at := wire.OutPoint{Hash: tx.TxHash(), Index: uint32(index)}
		spender, _ := e.spender(at)
		if spender == nil || ln.Sat(out.Value) != u.amount.Sat() {
			continue
		}
		in := spender.TxIn[slices.IndexFunc(spender.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == at })]
		switch p := e.byHash[hash]; {
		case !bytes.Contains(in.Witness[len(in.Witness)-1], p.scriptHash()):
		case p.shownBy(in):
			return delivered, u
		default:
			return returned, u
		}
	}
	return unclaimed, u
}

// lostInClose reports whether the payee has seen its channel close for good, with no output left for the payment.
func (p *payment) lostInClose() bool {
	e, tip := p.to, p.to.chain.Tip().Height
	f, _ := e.current()
	if _, depth := e.spender(f.at); depth <= chain.FinalDepth || !e.sound() || e.node.missed(tip-chain.FinalDepth, tip) > 0 {
		return false
	}
	out, _ := e.other().fateOf(p.order.Hash)
	return out == burnt || out == returned
}

// unenforced is the most that a hub does not go on chain for: twice the fee of a close, in the dearest market.
const unenforced ln.Sat = 12_000

// checkAgreement is the rule for a payment among honest nodes whose channels have been closed: what each
// end reports is what became of the money, the two agree, and the hub gains only its fee.
func (p *payment) checkAgreement(status op.PaymentStatus, invoice op.InvoiceStatus) {
	w, forwarded := p.from.world, p.from.channel != p.to.channel
	in, first := p.from.fateOf(p.order.Hash)
	out, last := p.to.other().fateOf(p.order.Hash)
	payee := p.to.node
	story := func(what string) {
		w.fail("%v, of %d msat, %s: it is %s and its invoice %q; the payer's HTLC was %s, and the payee's %s", p, p.order.Amount, what, status, invoice, in, out)
	}
	// What the chain cannot show, the ends of a closed channel tell each other, unless one is older or stays away.
	told := !slices.ContainsFunc([]*node{p.from.node, payee}, func(n *node) bool { return n.older || n.wasGone })
	switch {
	case status == op.PaymentFailed && in == delivered:
		story("cost its payer the money")
	case invoice == op.InvoicePaid && out == returned, invoice != op.InvoicePaid && out == delivered:
		story("is misreported to its payee")
	case forwarded && invoice == op.InvoicePaid && out == unclaimed && in == returned && p.writtenOff():
		w.count("forwards at the hub's cost")
	case invoice == op.InvoicePaid && out != delivered && status == op.PaymentFailed:
		story("is paid at one end and failed at the other")
	case forwarded && in == delivered && out == returned:
		story("stayed with the hub")
	case told && (status == op.PaymentUnknown && invoice == op.InvoicePaid && !p.claimedLate(last) || status == op.PaymentSucceeded && invoice != op.InvoicePaid):
		story("is paid at one end only, though both have heard from the hub since")
	case forwarded && out == delivered && in != delivered:
		// The hub has paid for it. That is its choice for a small one, and its due if it has been away.
		if p.order.Amount.Sat() > unenforced && w.hub.missed(last.expiry-claimAhead, first.expiry) < claimAhead {
			story("was paid by the hub, which was running")
		}
		w.count("forwards at the hub's cost")
	case invoice == op.InvoicePaid && status == op.PaymentFailed:
		story("is paid at one end and failed at the other")
	}
	if in == burnt || out == burnt {
		w.count("payments left to the miners")
	}
	p.owe(p.from.node, -first.amount, in != returned)
	p.owe(payee, last.amount, out == delivered)
	if forwarded {
		p.owe(w.hub, first.amount, in == delivered)
		p.owe(w.hub, -last.amount, out != returned)
	}
	p.followed = true
}

// claimedLate reports whether the payee took a forward on chain only after the hub may have given it up.
func (p *payment) claimedLate(u update) bool {
	const givenUpAfter = 12
	_, tx := p.to.current()
	if tx == nil || p.from.channel == p.to.channel {
		return false
	}
	for index := range tx.TxOut {
		spender, depth := p.to.spender(wire.OutPoint{Hash: tx.TxHash(), Index: uint32(index)})
		if spender != nil && slices.ContainsFunc(spender.TxIn, p.shownBy) {
			return depth < chain.Depth(u.expiry+givenUpAfter, p.to.chain.Tip().Height)
		}
	}
	return false
}

// shownBy reports whether an input's witness holds the preimage.
func (p *payment) shownBy(in *wire.TxIn) bool {
	return slices.ContainsFunc(in.Witness, func(item []byte) bool { return bytes.Equal(item, p.preimage[:]) })
}

// writtenOff reports whether the hub has borne a forward that it could not collect: one not worth a claim,
// on a closed channel, from a payer that cannot be told of the preimage.
func (p *payment) writtenOff() bool {
	return p.from.forcing && p.from.node.older && p.order.Amount.Sat() <= uneconomic && p.from.hub.bookedLosses()[p.order.Hash.String()] > 0
}

func (p *payment) owe(n *node, amount ln.Msat, moved bool) {
	if moved {
		n.earned += amount
	}
}
