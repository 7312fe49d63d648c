package liquidity

import (
	"cmp"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/invoices"
)

// Invoices is the switch, as far as a Buyer needs it.
type Invoices interface {
	JudgeArrival(ln.NodeID, *lnwire.ArrivalOffer) (answer *lnwire.ArrivalAnswer, kept ln.Msat)
	EndArrival(m *lnwire.ArrivalResult, channel ln.ShortID, kept ln.Msat)
	Lacks(ln.Hash) (ln.Msat, ln.ShortID)
	VetOpening(from ln.NodeID, m *lnwire.ArrivalOffer, until time.Time) *lnwire.ArrivalAnswer
	EndOpening(ln.Hash)
	Awaits(ln.Hash) bool
	HasOpenOrder(seller ln.NodeID) bool
	Receiving() *op.Receiving
	SetReceiving(op.Receiving)
	JudgePrice(from ln.NodeID, m *lnwire.PriceOffer) *lnwire.PriceAnswer
	SealRequested(*op.AddInvoice) bool
	AddRequested(*op.AddInvoice) bool
	Seal(invoices.Offered) (pathID []byte, hash ln.Hash)
	IsOpen(ln.Hash) bool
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
	// Sources are the offer's.
	Sources []ln.SourceTag `cbor:"7,keyasint,omitzero"`
	// Others are the notes on the channel's other fundings.
	Others []lnwire.DebtNote `cbor:"8,keyasint,omitempty"`

	sentOn *channel.Conn
	sentAt int32
	// shownOn is the funding for which a new note was last asked.
	shownOn wire.OutPoint
}

func (a *acceptance) key() []byte { return append([]byte(keyspace.Acceptances), a.Hash[:]...) }

// acceptor is the payee's end of a payment by splice. arrival.go has the hub's.
type acceptor struct {
	*Buyer
	invoices   Invoices
	network    string
	finalDelta uint32
	// questions wait for a Step in which we have caught up with the chain.
	questions []question
	// offerRequests wait for that too.
	offerRequests []*group.Call
	placings      []*placing
	accepted      []*acceptance
	// sellers are those with which we have an order that has not expired, and the policy's hub.
	sellers []*seller
}

// question is a hub's arrival_offer, price_offer or invoice_request.
type question struct {
	lnwire.Message
	peer ln.NodeID
}

type offerFrom struct {
	*lnwire.ArrivalOffer
	peer ln.NodeID
}

func (s *acceptor) start(r *service.Registry) {
	s.accepted = group.All[acceptance](s.env, []byte(keyspace.Acceptances))
	s.env.Scan([]byte(keyspace.TrustedPeers), nil, func(key, _ []byte) bool {
		s.loadSeller(ln.NodeID(key[len(keyspace.TrustedPeers):]))
		return true
	})
	s.startPolicy(r)
	s.startOffers(r)
	r.OnStep(service.Prepare, s.followSellers)
	service.OnMessage(r, s.receiveOffer)
	service.OnMessage(r, func(from ln.NodeID, m *lnwire.PriceOffer) { s.queue(from, m) })
	service.OnMessage(r, func(from ln.NodeID, m *lnwire.InvoiceRequest) { s.queue(from, m) })
	service.OnMessage(r, s.receiveResult)
	r.OnStep(service.Prepare, s.answerQuestions)
	// This phase also runs while we catch up, so the hub's result always comes before we sign for the push.
	r.OnStep(service.Advanced, s.sendAcceptances)
}

func (s *acceptor) receiveOffer(from ln.NodeID, m *lnwire.ArrivalOffer) {
	if s.Trusts(from) {
		s.queue(from, m)
	} else {
		send(s.peers, from, &lnwire.ArrivalAnswer{ArrivalID: m.ArrivalID})
	}
}

// queue may drop a question. The hub then repeats it, or gives up.
func (s *acceptor) queue(from ln.NodeID, m lnwire.Message) {
	if len(s.questions) < maxOrdersPerPeer {
		s.questions = append(s.questions, question{m, from})
	}
}

func (s *acceptor) answerQuestions() (due time.Time) {
	for _, q := range s.questions {
		if s.peers.Conn(q.peer) == nil {
			continue
		}
		switch m := q.Message.(type) {
		case *lnwire.ArrivalOffer:
			s.judge(offerFrom{m, q.peer})
		case *lnwire.PriceOffer:
			s.answerPrice(q.peer, m)
		case *lnwire.InvoiceRequest:
			s.answerRequest(q.peer, m)
		}
		s.peers.Flush(q.peer)
	}
	s.questions = nil
	return due
}

// vet answers a hub that is about to open a channel. The invoice then outlasts the hub's hold on the payment.
func (s *acceptor) vet(o offerFrom) {
	answer := s.invoices.VetOpening(o.peer, o.ArrivalOffer, s.shared.Now.Add(orderHold+answerTimeout))
	if answer == nil {
		return
	}
	send(s.peers, o.peer, answer)
	if p := s.seller(o.peer); s.invoices.Awaits(o.Hash) && !slices.Contains(p.announced, o.Hash) {
		p.announced = append(p.announced, o.Hash)
	}
}

func (s *acceptor) judge(o offerFrom) {
	if o.Via == (ln.ChannelID{}) {
		s.vet(o)
		return
	}
	channels := s.peers.ChannelsOf(o.peer)
	i := slices.IndexFunc(channels, func(e *channel.Channel) bool { return e.Named(o.Via) })
	if i < 0 || s.shared.Accept.CheckSize(channels[i].Funding.Capacity+o.Added, o.Added) != nil || s.promised()+o.Push > ln.MaxMoney {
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
		if len(o.Sources) == len(o.Parts) {
			a.Sources = o.Sources
		}
		s.accepted = append(s.accepted, a)
		s.env.Put(a.key(), codec.Marshal(a))
	}
}

// promised adds up the pushes that we have accepted and not got. A hub that has seen an invoice with no amount can name any.
func (s *acceptor) promised() (sum ln.Sat) {
	for _, a := range s.accepted {
		if !a.Note.IsReceipt() {
			lacks, _ := s.invoices.Lacks(a.Hash)
			sum += lacks.Sat()
		}
	}
	return sum
}

func (s *acceptor) sendAcceptances() (due time.Time) {
	for _, a := range slices.Clone(s.accepted) {
		if s.delivered(a) {
			a.Note, a.Others, a.sentOn = &lnwire.DebtNote{Height: uint32(s.shared.Height), Amount: a.Note.Amount}, nil, nil
			s.env.Put(a.key(), codec.Marshal(a))
		}
		// A hub whose backup lacks the channel can use the note only once it has found the close.
		if a.Note != nil && !a.Note.IsReceipt() && a.sentAt < s.shared.Tip && !s.isOpen(a) {
			a.sentOn = nil
		}
		// Its push waits for another splice, so it needs a note on that one's funding. The hub may be a block behind.
		if funding := s.needsNoteOn(a); funding != (wire.OutPoint{}) && (funding != a.shownOn || a.sentAt < s.shared.Tip) {
			a.sentOn, a.shownOn = nil, funding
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
	return &lnwire.ArrivalAnswer{ArrivalID: a.ArrivalID, Preimage: &a.Preimage, Note: a.Note, Others: a.Others, Sources: a.Sources}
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

// Awaited is what hubs have collected for our open channels, and no channel shows yet, such as a push that waits for an earlier splice.
func (s *Buyer) Awaited() ln.Msat { return s.AwaitedIn(0) }

// AwaitedIn is that for one channel, or with zero for all.
func (s *Buyer) AwaitedIn(alias ln.ShortID) (sum ln.Msat) {
	if s.acceptor == nil {
		return 0
	}
	for _, a := range s.acceptor.accepted {
		shows := func(e *channel.Channel) bool { return e.Splicer.ShowsPush(a.Hash) || e.Opening.ShowsRepayment(a.Hash) }
		if cmp.Or(alias, a.Channel) == a.Channel && a.Note != nil && !a.Note.IsReceipt() && s.acceptor.isOpen(a) && !slices.ContainsFunc(s.peers.ChannelsOf(a.Peer), shows) {
			lacks, _ := s.acceptor.invoices.Lacks(a.Hash)
			sum += lacks
		}
	}
	return sum
}

// fundingsOf returns those that an acceptance's notes should name.
func (s *acceptor) fundingsOf(a *acceptance) []wire.OutPoint {
	for _, e := range s.peers.ChannelsOf(a.Peer) {
		if e.Alias == a.Channel {
			return e.Splicer.NoteFundings(a.Hash)
		}
	}
	return nil
}

// needsNoteOn returns one of those that they do not, or zero.
func (s *acceptor) needsNoteOn(a *acceptance) wire.OutPoint {
	if a.Note == nil || a.Note.IsReceipt() {
		return wire.OutPoint{}
	}
	return uncovered(s.fundingsOf(a), allNotes(a.Note, a.Others))
}

func (s *acceptor) keepNotes(a *acceptance, m *lnwire.ArrivalResult) {
	if a.Note = m.Note; format.Has(format.DebtNotesByFunding) {
		a.Others = allNotes(m.Note, m.Others)[1:]
	}
	s.env.Put(a.key(), codec.Marshal(a))
}

// takeRenewal reports whether a result has the same debt's note on the likeliest funding, and keeps its notes.
func (s *acceptor) takeRenewal(from ln.NodeID, m *lnwire.ArrivalResult) bool {
	for _, a := range s.accepted {
		if a.Peer != from || a.ArrivalID != m.ArrivalID || a.Note == nil || a.Note.IsReceipt() || m.Note == nil || m.Note.IsReceipt() {
			continue
		}
		if m.Note.Request == a.Note.Request && m.Note.Amount == a.Note.Amount && slices.Index(s.fundingsOf(a), m.Note.Funding) == 0 {
			s.keepNotes(a, m)
			return true
		}
	}
	return false
}

func (s *acceptor) receiveResult(from ln.NodeID, m *lnwire.ArrivalResult) {
	if s.takeRenewal(from, m) {
		return
	}
	i := slices.IndexFunc(s.accepted, func(a *acceptance) bool { return a.Peer == from && a.ArrivalID == m.ArrivalID && a.Note == nil })
	if i < 0 {
		if !m.Collected && s.Trusts(from) && slices.Contains(s.seller(from).announced, m.Hash) {
			s.invoices.EndOpening(m.Hash)
		}
		return
	}
	a := s.accepted[i]
	s.questions = slices.DeleteFunc(s.questions, func(q question) bool {
		offer, ok := q.Message.(*lnwire.ArrivalOffer)
		return ok && offer.ArrivalID == m.ArrivalID
	})
	if m.Collected && m.Note != nil {
		s.keepNotes(a, m)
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
