package channel

import (
	"cmp"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A close can leave each end with half of what became of a payment: a preimage that the other never got,
// or no way to know whether it did. So both ends of a closing channel say which HTLCs they count as paid.

// telling is what the peer's connection has been told.
type telling struct {
	// sent says that it has had a list, which held count HTLCs.
	sent  bool
	count int
	// uncollected counts the HTLCs that tellUncollected has given it.
	uncollected int
	// asked says that its own list is unanswered.
	asked bool
	// sought says that it has had one since we have lacked the point of its commitment.
	sought   bool
	reminder reminder
	// proved is the number of a commitment of ours that its channel_reestablish has shown us to have lost, or zero.
	proved uint64
	// askedAbout is the commitment whose details we have asked it for, and question is its own, while that is unanswered.
	askedAbout chainhash.Hash
	question   *lnwire.AskCloseDetails
}

// tellPaid sends our list once on each connection, when it changes, and in reply to the peer's.
func (r *resolver) tellPaid() {
	c, t := r.c, &r.telling
	seek := !t.sought && r.monitor.LacksPoint()
	if c.Recovers() || len(c.commits.HTLCs()) == 0 && !t.asked && !seek {
		return
	}
	m := &lnwire.PaidHTLCs{On: c.on(), Reply: t.asked, Stale: r.monitor.Behind() || c.Guard.RolledBack()}
	for _, h := range c.commits.HTLCs() {
		if preimage := r.proof(h); preimage != nil {
			m.HTLCs = append(m.HTLCs, lnwire.PaidHTLC{Offered: !h.Incoming, ID: h.ID, Preimage: *preimage})
		}
		if h.Incoming {
			m.Received = append(m.Received, lnwire.HTLCTerms{ID: h.ID, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry})
			m.Sources = append(m.Sources, h.Source)
		} else if !m.Stale {
			m.Offered, m.NextOffer = append(m.Offered, h.ID), c.commits.NextOutgoing()
		}
	}
	if len(m.HTLCs) > receiptPage { // the message has no room for them
		m.Sources, m.Offered, m.NextOffer = nil, nil, 0
	}
	if !t.sent || t.asked || seek || t.count != len(m.HTLCs) {
		t.sent, t.asked, t.sought, t.count = true, false, t.sought || seek, len(m.HTLCs)
		if len(c.commits.HTLCs()) > 0 || m.Reply && r.Progress.Kind == onchain.Ours && !c.Recovers() { // our numbers have it too, but are not sent once the close is final
			m.Point, _ = c.commits.LocalPoints()
		}
		for _, id := range m.Offered {
			m.Ranks = append(m.Ranks, rankOf(c.commits.Find(false, id), r.frozen))
		}
		c.raise(&events.Tell{Message: m})
	}
}

// rankOf counts our other offers of an offer's hash whose outputs follow its own in our commitment, in the order of BOLT 3.
func rankOf(h *commitments.HTLC, s *onchain.Snapshot) (rank uint16) {
	for _, i := range s.Ours.HTLCs {
		o := &s.HTLCs[i]
		if o.Offered && o.Hash == h.Hash && cmp.Or(cmp.Compare(o.Amount.Sat(), h.Amount.Sat()), cmp.Compare(o.Expiry, h.Expiry), cmp.Compare(o.ID, h.ID)) > 0 {
			rank++
		}
	}
	return rank
}

// tellUncollected gives a payer the preimages that no claim of ours will show it.
func (r *resolver) tellUncollected() {
	all := r.monitor.Uncollected()
	if len(all) <= r.telling.uncollected {
		return
	}
	r.telling.uncollected = len(all)
	m := &lnwire.PaidHTLCs{On: r.c.on(), Reply: true, Stale: true}
	for _, h := range all {
		m.HTLCs = append(m.HTLCs, lnwire.PaidHTLC{ID: h.ID, Preimage: h.Preimage})
	}
	r.c.raise(&events.Tell{Message: m})
}

// proof returns the preimage to show for an HTLC, or nil. If an invoice's money may never reach us, its
// payer is better refunded than given a proof of payment, unless another part gives it one anyway.
func (r *resolver) proof(h *commitments.HTLC) *ln.Preimage {
	if !h.Incoming || h.Outcome() == nil {
		return h.Preimage
	}
	o := h.Outcome()
	if o.Invoiced && !o.Split && (h.Preimage == nil || r.c.IsDust(h.Amount) || r.c.Guard.Proved) {
		return nil
	}
	return o.Preimage
}

func (r *resolver) receivePaid(m *lnwire.PaidHTLCs) {
	if r.needsTestimony() {
		r.takeTestimony(m)
	}
	for _, h := range m.HTLCs {
		if h.Offered {
			r.monitor.Acknowledge(h.ID, h.Preimage)
		} else {
			r.learn(h.ID, h.Preimage)
		}
	}
	if m.WantsAll {
		r.remindOfAll()
	}
	if m.Stale {
		r.monitor.ExpectNoAcknowledgement()
	}
	if r.monitor.Behind() {
		r.monitor.NameNewer(m.Point)
	}
	if !m.Reply { // its channel may have been open until now, and then has ignored our question
		r.telling.asked, r.telling.askedAbout = true, chainhash.Hash{}
	}
}

// needsTestimony reports whether a lost state may have had HTLCs. The spend of a funding that the peer has only named is
// no sign of one.
func (r *resolver) needsTestimony() bool {
	c := r.c
	funded := c.Opening.Height != 0 || c.Opener || c.Recovers() || c.Opening.ZeroConf != nil || c.Guard.Freshness() == recovery.Stale
	return funded && (c.Guard.MayHaveForked() || r.monitor.Behind())
}

// ToldOfOffer reports whether the peer of a stale channel says that we offered it an HTLC with that hash.
func ToldOfOffer(c *Channel, hash ln.Hash) bool {
	r := c.resolver()
	return r != nil && r.monitor.ToldOfOffer(hash)
}

// Contests reports whether a channel's close has an undecided output of a lost offer with that hash.
func Contests(c *Channel, hash ln.Hash, height int32) bool {
	r := c.resolver()
	return r != nil && r.monitor.Contests(hash, height)
}

// takeTestimony keeps what the peer says of HTLCs that our state may lack, or may lack the end of.
func (r *resolver) takeTestimony(m *lnwire.PaidHTLCs) {
	if len(m.Offered) <= receiptPage {
		r.monitor.HearOfOffers(onchain.OpenOffers{IDs: m.Offered, Next: m.NextOffer, Ranks: m.Ranks[:min(len(m.Ranks), len(m.Offered))]})
	}
	preimages, shelved := map[uint64]*ln.Preimage{}, map[uint64]bool{}
	for i := range m.HTLCs {
		if h := &m.HTLCs[i]; !h.Offered {
			preimages[h.ID] = &h.Preimage
		}
	}
	for i, h := range m.Received {
		word := onchain.PeerReport{Offered: true, ID: h.ID, Hash: h.Hash, Amount: h.Amount, Expiry: h.Expiry, From: r.c.env.SourceOf(m, i)}
		if shelved[h.ID] = r.shelve(&word, preimages[h.ID]); !shelved[h.ID] {
			r.monitor.Hear(word)
		}
	}
	for _, h := range m.HTLCs {
		if !h.Offered && shelved[h.ID] {
			continue
		}
		r.monitor.Hear(onchain.PeerReport{Offered: !h.Offered, ID: h.ID, Hash: h.Preimage.Hash(), Preimage: &h.Preimage})
		// The loss of an unsigned update_fulfill_htlc shows neither in the peer's numbers nor on the chain.
		if h.Offered && r.c.Guard.RolledBack() {
			r.monitor.Fulfil(h.ID, h.Preimage)
		}
	}
}
