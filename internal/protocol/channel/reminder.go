package channel

import (
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A hub on a stale disk may hold the incoming HTLC of any forward that we have settled since, for as long as its payer is away.
// So it is told all those receipts. They are preimages that it has paid for and been given, so a feigned loss gains nothing.

const (
	// receiptPage is more than a channel has in flight, and fits in one message.
	receiptPage = 600
	// receiptGap keeps the pages within what a hub reads from one peer.
	receiptGap = 250 * time.Millisecond
	// maxShelved is two days of a channel's receipts at 50 payments a second.
	maxShelved = 1 << 23
)

// reminder is how far a connection has been told the receipts.
type reminder struct {
	begun bool
	// next is the commitment number of the next page, which is due at a time. That is zero after the last.
	next uint64
	due  time.Time
}

// remind takes the peer's numbers and what checkNumbers made of them.
func (r *resolver) remind(m *lnwire.ChannelReestablish, err error) {
	if !errors.Is(err, errPeerBehind) || m.NextCommitment == 0 || r.telling.reminder.begun {
		return
	}
	r.remindSince(m.NextCommitment - 1)
	if !r.telling.reminder.due.IsZero() { // it keeps only as many as our numbers allow for, and a final close has not sent those
		r.c.raise(&events.Tell{Message: r.c.numbers()})
	}
}

// remindSince begins with the likeliest, since 0.4.0 keeps only 2,400: the last, which were in flight when the peer
// stopped, and the first, which were in its backup.
func (r *resolver) remindSince(since uint64) {
	c, m := r.c, &r.telling.reminder
	if m.begun {
		return
	}
	first, next := receiptsOf(c).page(since, receiptPage)
	if *m = (reminder{begun: true, next: next}); next != 0 {
		m.due = c.env.Now.Add(receiptGap)
		recent := max(since+receiptPage, c.commits.AckedNumber()) - receiptPage
		last := slices.Collect(receiptsOf(c).since(&recovery.Fork{Number: recent}))
		r.tellReceipts(last[max(0, len(last)-receiptPage):])
	}
	r.tellReceipts(first)
}

// remindOfAll answers a peer that has lost the channel, and reads no close of it. So the HTLCs that we were paid in the close count too.
func (r *resolver) remindOfAll() {
	if r.telling.reminder.begun {
		return
	}
	r.remindSince(0)
	var closedWith []receipt
	for _, h := range r.c.commits.HTLCs() {
		if preimage := r.proof(h); h.Incoming && preimage != nil && r.Progress.Final {
			closedWith = append(closedWith, receipt{ID: h.ID, Preimage: *preimage, Amount: h.Amount, Source: h.Source})
		}
	}
	r.tellReceipts(closedWith)
}

// remindFurther sends a page if one is due, and returns when the next is.
func (r *resolver) remindFurther() (wake time.Time) {
	c, m := r.c, &r.telling.reminder
	if m.due.IsZero() || c.env.Now.Before(m.due) {
		return m.due
	}
	var page []receipt
	if page, m.next = receiptsOf(c).page(m.next, receiptPage); m.next != 0 {
		wake = c.env.Now.Add(receiptGap)
	}
	r.tellReceipts(page)
	m.due = wake
	return wake
}

func (r *resolver) tellReceipts(receipts []receipt) {
	if m := r.c.receiptMessage(receipts); m != nil {
		r.c.raise(&events.Tell{Message: m})
	}
}

func (c *Channel) receiptMessage(receipts []receipt) *lnwire.PaidHTLCs {
	if len(receipts) == 0 {
		return nil
	}
	m := &lnwire.PaidHTLCs{On: c.on(), Reply: true}
	for _, paid := range receipts {
		m.HTLCs = append(m.HTLCs, lnwire.PaidHTLC{ID: paid.ID, Preimage: paid.Preimage})
		m.Received = append(m.Received, lnwire.HTLCTerms{ID: paid.ID, Amount: paid.Amount, Hash: paid.Preimage.Hash()})
		m.Sources = append(m.Sources, paid.Source)
	}
	return m
}

// shelve takes a receipt of the peer's that the Monitor has no room for, and reports whether it has. To keep a peer from
// filling the disk, it drops one whose id the commitments that we have signed cannot have reached.
func (r *resolver) shelve(word *onchain.PeerReport, preimage *ln.Preimage) bool {
	c := r.c
	if c.env.LostForwards == nil || preimage == nil || preimage.Hash() != word.Hash || !r.monitor.Overflows(word) {
		return false
	}
	known := c.commits.LocalNumber()
	lost := max(known, r.telling.proved, r.monitor.LastNumber()) - known
	if r.monitor.Behind() && word.ID < c.commits.Offered()+min(maxShelved, (lost+2)*maxRepays) {
		c.raise(&events.Receipt{PaidOut: onchain.PaidOut{Amount: word.Amount.Sat(), Preimage: *preimage}, ID: word.ID, From: word.From, Receipt: true})
	}
	return true
}

// Seek adds the preimages that a stale channel lacks.
func Seek(c *Channel, s *onchain.Sought) {
	if r := c.resolver(); r != nil && (r.monitor.Behind() || r.lostRecords()) {
		r.monitor.Seek(s, TaggedAlias(c))
	}
	for _, o := range c.Doubts.Offers {
		s.AddHash(o.Hash)
	}
}
