package sim

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
)

// lostInClose reports whether the payee has seen its channel close for good, with no output left for the payment.
func (p *payment) lostInClose() bool {
	e, tip := p.to, p.to.chain.Tip().Height
	f, _ := e.current()
	if _, depth := e.spender(f.at); depth <= chain.FinalDepth || !e.sound() || e.node.missed(tip-chain.FinalDepth, tip) > 0 {
		return false
	}
	out := e.other().legOf(p.order.Hash).fate
	return out == burnt || out == returned
}

// checkAgreement is the rule for a payment among honest nodes whose channels have been closed: what each
// end reports is what became of the money, the two agree, and the hub gains only its fee.
func (p *payment) checkAgreement(status op.PaymentStatus, invoice op.InvoiceStatus) {
	w, forwarded := p.from.world, p.forwarded()
	first, last := p.legs()
	in, out := first.fate, last.fate
	story := func(what string) {
		w.fail("%v, of %d msat, %s: it is %s and its invoice %q; the payer's HTLC was %s, and the payee's %s", p, p.order.Amount, what, status, invoice, in, out)
	}
	// What the chain cannot show, the ends of a closed channel tell each other, unless one is not spliced or stays away.
	told := func(e *end) bool {
		return !slices.ContainsFunc([]*node{e.node, e.other().node}, func(n *node) bool { return n.standard || n.wasGone })
	}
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
	case status == op.PaymentSucceeded && invoice == op.InvoiceReversed:
		story("is paid at one end and reversed at the other")
	case told(p.from) && status == op.PaymentUnknown && invoice == op.InvoicePaid && (!forwarded || !last.claimedLate()),
		told(p.to) && status == op.PaymentSucceeded && invoice != op.InvoicePaid:
		story("is paid at one end only, though the other has heard from its peer since")
	case forwarded && out == delivered && in != delivered:
		w.count("forwards at the hub's cost") // checkLosses judges those
	case invoice == op.InvoicePaid && status == op.PaymentFailed:
		story("is paid at one end and failed at the other")
	}
	if in == burnt || out == burnt {
		w.count("payments left to the miners")
	}
	p.follow(first, last)
}

// checkAfterRestore is the part of that rule which holds although a node has lost its disk. One that cannot know of
// that may give the answers of its backup, which is the open bug known-4.
func (p *payment) checkAfterRestore(stored *op.Payment, invoice op.InvoiceStatus) {
	var status op.PaymentStatus
	if stored != nil {
		status = stored.Status
	}
	knows := func(n *node) bool { return n.sound() || n.evidence == recovery.Stale }
	payer, payee := p.from.node, p.to.node
	first, last := p.legs()
	_, repaid := p.pushedOnChain()
	story := func(what string) {
		payer.fail("%v, of %d msat, %s after a restore: it is %q and its invoice %q; the payer's HTLC was %v, and the payee's %v", p, p.order.Amount, what, status, invoice, first, last)
	}
	payer.count("payments compared after a restore")
	switch {
	case p.from.cheat() != nil || p.to.cheat() != nil:
	case status == op.PaymentFailed && first.fate == delivered && knows(payer) && (payer.sound() || p.intent != keysend): // or it is stale-3
		story("cost its payer the money")
	case invoice == op.InvoicePaid && last.fate == returned && knows(payee) && (repaid == 0 || repaid < last.amount):
		story("is misreported to its payee")
	case last.fate == delivered && invoice == op.InvoiceUnknown && p.to.reportedUnfunded():
		payer.count("first payments not repaid: seeds-27012016, the hub has lost the funding and reports that")
	case last.fate == delivered && invoice != op.InvoicePaid && (payee.sound() || knows(payee) && invoice != op.InvoiceUnknown && invoice != ""):
		story("is denied by its payee")
	case p.forwarded() && first.fate == delivered && last.fate == returned && payee.sound() && (repaid == 0 || repaid < last.amount):
		story("stayed with the hub")
	case p.purchase == nil && repaid > 0 && (first.fate != delivered || last.fate != returned || repaid > last.amount):
		story("was repaid more than the hub had kept")
	case status == op.PaymentSucceeded && invoice == op.InvoiceReversed && payee.sound():
		story("is paid at one end and reversed at the other")
	}
}

// follow enters where the money went in what each node is due.
func (p *payment) follow(in, out leg) {
	p.owe(p.from.node, -in.amount, in.fate != returned)
	p.owe(p.to.node, out.amount, out.fate == delivered)
	if p.forwarded() && out.closedAt > 0 {
		p.from.count(fmt.Sprintf("forwards decided on chain, %s to %s", p.from.kind(), p.to.kind()))
	}
	if p.forwarded() {
		p.owe(p.from.hub, in.amount, in.fate == delivered)
		p.owe(p.from.hub, -out.amount, out.fate != returned)
	}
	p.followed = true
}

// writtenOff reports whether the hub has borne a forward that it could not collect: one not worth a claim,
// on a closed channel, from a payer that cannot be told of the preimage.
func (p *payment) writtenOff() bool {
	return p.from.forcing && p.from.node.standard && p.order.Amount.Sat() <= uneconomic && p.from.hub.bookedLosses()[p.order.Hash.String()] > 0
}

func (p *payment) owe(n *node, amount ln.Msat, moved bool) {
	if moved {
		n.earned += amount
	}
}
