package sim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// fate is where the money of a payment went on one channel, by the wire and the chain alone.
type fate string

const (
	returned  fate = "returned" // or never offered
	delivered fate = "delivered"
	burnt     fate = "left to the miners" // it had no output in the commitment that closed the channel
	unclaimed fate = "unclaimed"
)

// claimWindow is for how many blocks after its commitment is mined a windowed HTLC cannot be timed out.
const claimWindow = 144

// leg is the last HTLC of a payment on one channel, and what became of it.
type leg struct {
	update
	payer *end
	fate  fate
	// closedAt is the height of the mined commitment that holds it, and owner the end whose commitment that is.
	// They are unset if it was resolved off chain. spentAt is the height at which its output was spent.
	closedAt, spentAt int32
	owner             *end
}

func (l leg) String() string {
	return fmt.Sprintf("{%d msat on %v, %s; window: %t, expiry %d, closed at %d, spent at %d}",
		l.amount, l.payer.channel, l.fate, l.payer.windowed(), l.expiry, l.closedAt, l.spentAt)
}

func (l leg) payee() *end { return l.payer.other() }

// lostOnChain reports whether a mined commitment held the HTLC, and its payee can no longer have it. That overrules a
// later commitment which settled it, since one can be signed and never arrive.
func (l leg) lostOnChain() bool { return l.closedAt > 0 && (l.fate == returned || l.fate == burnt) }

// deadline is the last block in which only the payee can spend it.
func (l leg) deadline() int32 {
	if l.payer.windowed() && l.closedAt > 0 {
		return max(l.expiry, l.closedAt+claimWindow-1)
	}
	return l.expiry
}

// legs returns the payer's HTLC and the payee's, which are the same unless the hub forwards the payment.
func (p *payment) legs() (in, out leg) {
	return p.from.legOf(p.order.Hash), p.to.other().legOf(p.order.Hash)
}

func (p *payment) forwarded() bool { return p.from.channel != p.to.channel }

// legOf follows the HTLCs with a hash that this end has offered.
func (e *end) legOf(hash ln.Hash) leg {
	l := leg{update: e.offered[hash], payer: e, fate: returned}
	f, tx := e.current()
	s, owner := e.sheet(), e.ownerOf(tx)
	if owner != nil {
		s = owner.contents[owner.numbers[tx.TxHash()]].sheet(f.balances, e.proposal.FeeRate)
	} else if mined, found := l.followUnknown(tx); found {
		return mined
	}
	same := func(u update) bool { return u.hash == hash }
	if i := slices.IndexFunc(s.paid[e.side], same); i >= 0 {
		l.update, l.fate = s.paid[e.side][i], delivered
		return l
	}
	i := slices.IndexFunc(s.open[e.side], same)
	if i < 0 {
		return l
	}
	l.update, l.fate = s.open[e.side][i], unclaimed
	if tx != nil {
		l.owner, l.closedAt = owner, e.heightOf(tx)
		l.follow(tx)
	}
	return l
}

// followUnknown is for a commitment of a restored node, whose disk the simulator no longer reads. It may hold an HTLC
// that was settled on the wire, and only the spend of that output tells.
func (l leg) followUnknown(tx *wire.MsgTx) (mined leg, found bool) {
	if tx == nil || !isCommitment(tx) || l.amount == 0 {
		return l, false
	}
	l.closedAt = l.payer.heightOf(tx)
	l.follow(tx)
	return l, l.spentAt != 0
}

// follow finds what became of the HTLC's output in a mined commitment.
func (l *leg) follow(commitment *wire.MsgTx) {
	e, id := l.payer, commitment.TxHash()
	if l.amount.Sat() < e.proposal.DustLimit {
		l.fate = burnt
		return
	}
	p := e.byHash[l.hash]
	for index, out := range commitment.TxOut {
		at := wire.OutPoint{Hash: id, Index: uint32(index)}
		if ln.Sat(out.Value) != l.amount.Sat() {
			continue
		}
		spender, _ := e.spender(at)
		if spender == nil {
			continue
		}
		in := spender.TxIn[slices.IndexFunc(spender.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == at })]
		if bytes.Contains(in.Witness[len(in.Witness)-1], p.scriptHash()) {
			l.fate, l.spentAt = returned, e.heightOf(spender)
			if p.shownBy(in) {
				l.fate = delivered
			}
			return
		}
	}
}

// shownBy reports whether an input's witness holds the preimage.
func (p *payment) shownBy(in *wire.TxIn) bool {
	return slices.ContainsFunc(in.Witness, func(item []byte) bool { return bytes.Equal(item, p.preimage[:]) })
}

// ownerOf returns the end whose commitment a transaction is, or nil.
func (c *channel) ownerOf(tx *wire.MsgTx) *end {
	if tx == nil {
		return nil
	}
	id := tx.TxHash()
	for _, e := range c.ends {
		if _, own := e.numbers[id]; own {
			return e
		}
	}
	return nil
}

// heightOf is zero unless the transaction is in the best chain.
func (w *world) heightOf(tx *wire.MsgTx) int32 {
	r, _ := w.chain.Lookup(tx.TxHash())
	return r.Height
}

// checkFormerTries is the rule that a forward reaches its payee by one channel at most, however often it is tried.
func (p *payment) checkFormerTries() {
	for _, e := range p.formerTo {
		switch {
		case e == p.to || e.proposal == nil || !e.honest() || !p.to.honest() || e.other().legOf(p.order.Hash).fate != delivered:
		case p.to.other().legOf(p.order.Hash).fate != delivered:
			p.to = e
		case e.node.sound():
			e.fail("%v was delivered on both %v and %v", p, e.channel, p.to.channel)
		}
	}
}
