package liquidity

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// Invoices is the switch, as far as a payment by splice needs it.
type Invoices interface {
	JudgeArrival(ln.NodeID, *lnwire.ArrivalOffer) (answer *lnwire.ArrivalAnswer, kept ln.Msat)
	EndArrival(m *lnwire.ArrivalResult, channel ln.ShortID, kept ln.Msat)
	Lacks(ln.Hash) (ln.Msat, ln.ShortID)
}

// acceptance is an offer to which we have given our preimage. We repeat that on each connection until the hub says what came of it.
// If the hub gives a note, we show that instead, until the invoice has its money. Without its seal it is then
// a receipt, which a restored hub needs to collect from the payer.
type acceptance struct {
	lnwire.ArrivalID `cbor:"1,keyasint"`
	Peer             ln.NodeID   `cbor:"2,keyasint"`
	Preimage         ln.Preimage `cbor:"3,keyasint"`
	Channel          ln.ShortID  `cbor:"4,keyasint"`
	// Kept is the hub's fee.
	Kept ln.Msat          `cbor:"5,keyasint"`
	Note *lnwire.DebtNote `cbor:"6,keyasint,omitzero"`
	// Sources are the offer's. They came with format 8.
	Sources []ln.SourceTag `cbor:"7,keyasint,omitzero"`

	sentOn *channel.Conn
	sentAt int32
}

func (a *acceptance) key() []byte { return append([]byte(keyspace.Acceptances), a.Hash[:]...) }

// acceptor is the payee's end of a payment by splice. arrival.go has the hub's.
type acceptor struct {
	*Buyer
	invoices Invoices
	// offers wait for a Step in which we have caught up with the chain.
	offers   []offerFrom
	accepted []*acceptance
}

type offerFrom struct {
	*lnwire.ArrivalOffer
	peer ln.NodeID
}

func (s *acceptor) start(r *service.Registry) {
	s.accepted = group.All[acceptance](s.env, []byte(keyspace.Acceptances))
	service.OnMessage(r, s.receiveOffer)
	service.OnMessage(r, s.receiveResult)
	r.OnStep(service.Prepare, s.judgeOffers)
	// This phase also runs while we catch up, so the hub's result always comes before we sign for the push.
	r.OnStep(service.Advanced, s.sendAcceptances)
}

// receiveOffer may drop one, since the hub repeats it.
func (s *acceptor) receiveOffer(from ln.NodeID, m *lnwire.ArrivalOffer) {
	switch {
	case !s.Trusts(from):
		send(s.peers, from, &lnwire.ArrivalAnswer{ArrivalID: m.ArrivalID})
	case len(s.offers) < maxOrdersPerPeer:
		s.offers = append(s.offers, offerFrom{m, from})
	}
}

func (s *acceptor) judgeOffers() (due time.Time) {
	for _, o := range s.offers {
		if s.peers.Conn(o.peer) != nil {
			s.judge(o)
			s.peers.Flush(o.peer)
		}
	}
	s.offers = nil
	return due
}

func (s *acceptor) judge(o offerFrom) {
	channels := s.peers.ChannelsOf(o.peer)
	i := slices.IndexFunc(channels, func(e *channel.Channel) bool { return e.Named(o.Via) })
	if i < 0 || s.shared.Accept.CheckSize(channels[i].Funding.Capacity+o.Added, o.Added) != nil {
		send(s.peers, o.peer, &lnwire.ArrivalAnswer{ArrivalID: o.ArrivalID})
		return
	}
	if !channels[i].Online() { // The offer came on an earlier connection.
		return
	}
	answer, kept := s.invoices.JudgeArrival(o.peer, o.ArrivalOffer)
	switch {
	case answer == nil:
	case answer.Preimage == nil:
		send(s.peers, o.peer, answer)
	default:
		a := &acceptance{ArrivalID: o.ArrivalID, Peer: o.peer, Preimage: *answer.Preimage, Channel: channels[i].Alias, Kept: kept}
		if format.Active() >= 8 && len(o.Sources) == len(o.Parts) {
			a.Sources = o.Sources
		}
		s.accepted = append(s.accepted, a)
		s.env.Put(a.key(), codec.Marshal(a))
	}
}

func (s *acceptor) sendAcceptances() (due time.Time) {
	for _, a := range slices.Clone(s.accepted) {
		if s.delivered(a) {
			a.Note, a.sentOn = &lnwire.DebtNote{Height: uint32(s.shared.Height), Amount: a.Note.Amount}, nil
			s.env.Put(a.key(), codec.Marshal(a))
		}
		// A hub whose backup lacks the channel can use the note only once it has found the close.
		if a.Note != nil && !a.Note.IsReceipt() && a.sentAt < s.shared.Tip && !s.isOpen(a) {
			a.sentOn = nil
		}
		if conn := s.peers.Conn(a.Peer); a.Note.IsReceipt() && s.shared.Height >= int32(a.Note.Height)+channel.ReceiptLife {
			s.forget(a)
		} else if conn != nil && conn != a.sentOn && (!a.Note.IsReceipt() || !s.isOpen(a)) {
			a.sentOn, a.sentAt = conn, s.shared.Tip
			send(s.peers, a.Peer, a.answer())
			s.peers.Flush(a.Peer)
		}
	}
	return due
}

func (a *acceptance) answer() *lnwire.ArrivalAnswer {
	return &lnwire.ArrivalAnswer{ArrivalID: a.ArrivalID, Preimage: &a.Preimage, Note: a.Note, Sources: a.Sources}
}

// ShowNotes comes before a connection's channel_reestablish. A hub that has lost a push would take that for
// a confirmation of its disk, and refund the payer.
func (s *Buyer) ShowNotes(hub ln.NodeID, conn *channel.Conn) {
	if s.acceptor == nil {
		return
	}
	for _, a := range s.acceptor.accepted {
		if a.Peer == hub && a.Note != nil && !a.Note.IsReceipt() {
			conn.Out = append(conn.Out, a.answer())
		}
	}
}

func (s *acceptor) receiveResult(from ln.NodeID, m *lnwire.ArrivalResult) {
	i := slices.IndexFunc(s.accepted, func(a *acceptance) bool { return a.Peer == from && a.ArrivalID == m.ArrivalID && a.Note == nil })
	if i < 0 {
		return
	}
	a := s.accepted[i]
	s.offers = slices.DeleteFunc(s.offers, func(o offerFrom) bool { return o.ArrivalID == m.ArrivalID })
	if m.Collected && m.Note != nil && format.Active() >= 8 {
		a.Note = m.Note
		s.env.Put(a.key(), codec.Marshal(a))
	} else {
		s.forget(a)
	}
	s.invoices.EndArrival(m, a.Channel, a.Kept)
}

// isOpen reports whether its channel is, which a restored hub's would not be.
func (s *acceptor) isOpen(a *acceptance) bool {
	return slices.ContainsFunc(s.peers.ChannelsOf(a.Peer), func(e *channel.Channel) bool { return e.Alias == a.Channel && e.Status() == op.ChannelOpen })
}

func (s *acceptor) delivered(a *acceptance) bool {
	if a.Note == nil || a.Note.IsReceipt() {
		return false
	}
	lacks, _ := s.invoices.Lacks(a.Hash)
	return lacks == 0
}

func (s *acceptor) forget(a *acceptance) {
	s.accepted = slices.DeleteFunc(s.accepted, func(other *acceptance) bool { return other == a })
	s.env.Delete(a.key())
}
