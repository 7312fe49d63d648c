package liquidity

import (
	"crypto/hmac"
	"time"

	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// Strangers that never pay can use up the bounds on unpaid channels. A spliced payee then need not be kept out: it can give
// its preimage first, as for a push. The hub collects the payment, and owes a channel that is paid for before it exists.

// aheadAfter is how long a payment first waits for a channel that its payee could use at once.
const aheadAfter = 30 * time.Second

// paysAhead reports whether an order's payment should be offered in that way.
func (s *Seller) paysAhead(o *order, f *firstPayment) bool {
	return o.withheld != "" && format.Active() >= 8 && f.until.Sub(s.shared.Now) <= orderHold-aheadAfter &&
		s.maySplice(o, f) && (o.arrival == nil || o.arrival.ahead())
}

func (a *arrival) ahead() bool { return a.offer.Via == ln.ChannelID{} }

// pursueAhead offers the payment by no channel. The alias is that of the debt.
func (s *Seller) pursueAhead(o *order, f *firstPayment) {
	if o.arrival == nil {
		s.shard.Shortfall(o.Peer, o.ID, f.amount, o.withheld)
		s.prepareOffer(o, f, s.shard.NewDebtID(o.Peer), ln.ChannelID{}, s.capacityFor(f.push()+s.shared.Sell.Spare))
	} else {
		s.pursueOffer(o, f)
	}
}

// noteAhead is the payee's proof of that debt, should we be restored from an older backup. It names no funding, and its number is our history's.
func (s *Seller) noteAhead(payee ln.NodeID, push lnwire.Push) *lnwire.DebtNote {
	n := &lnwire.DebtNote{Height: uint32(s.shared.Height), Request: s.history(), Amount: push.Amount}
	n.Seal = s.sealAhead(payee, push.Hash, n)
	return n
}

// history changes whenever the shard finds that it may have lost records.
func (s *Seller) history() uint64 { return s.shared.Trust.Epoch() + s.shared.Trust.Proved }

func (s *Seller) sealAhead(payee ln.NodeID, hash ln.Hash, n *lnwire.DebtNote) [32]byte {
	return s.shared.Ring.Secret("arrival/channel", payee[:], hash[:], n.Sealed())
}

// readNoteAhead owes such a debt again. The wallet refuses to pay it if any state has funded its channel.
func (s *Seller) readNoteAhead(from ln.NodeID, m *lnwire.ArrivalAnswer) {
	seal := s.sealAhead(from, m.Hash, m.Note)
	if !hmac.Equal(seal[:], m.Note.Seal[:]) || m.Preimage == nil || m.Note.Request == s.history() || s.notesRead[seal] || s.shard.Owes(from, m.Hash) {
		return
	}
	s.notesRead[seal] = true
	s.shard.OweChannelAgain(from, m)
}
