package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// A stale node collects a forward on its payee's word, and cannot know whether its lost state has published that HTLC's timeout.
// If the timeout is mined, the payee is owed the money. The lost state may also have refunded the payer, so the debt arises
// only once the payer has paid for good.

// Collection is a received HTLC that has been paid for good: by a final claim in a stale close, or off chain if it was awaited.
type Collection struct {
	// ID is the snapshot's, or else htlc.YoungerID plus the index of the output.
	ID     uint64 `cbor:"1,keyasint"`
	Amount ln.Sat `cbor:"2,keyasint"`
}

// Collections answers for those of all the node's channels.
type Collections interface {
	// Awaits reports whether a stale close may ask about an incoming HTLC, so that it counts even if it is paid off chain.
	Awaits(channel ln.ShortID, id uint64, hash ln.Hash) bool
	// CollectedForward reports whether the incoming HTLC of a forward or a relay is among them.
	CollectedForward(origin []byte, hash ln.Hash) bool
	// CollectedPayouts reports whether a hash has payouts, each with one of its own, and whether those bring in as much.
	CollectedPayouts(ln.Hash) bool
	// Collected returns the hash with that RIPEMD-160, if any of its payouts has one.
	Collected(short [20]byte) (ln.Hash, bool)
	// CollectedPayer is CollectedForward, whatever else the lost state may have paid for that HTLC.
	CollectedPayer(origin []byte) bool
}

// KeptForward is a forward that we have collected, and whose offer a timeout of ours took back at a height.
type KeptForward struct {
	Hash   ln.Hash
	Amount ln.Msat
	Height int32
}

// reportKeptForwards finds both ends of those.
func (t *pass) reportKeptForwards() {
	s := &t.state
	if t.cfg.Collections == nil || !t.stale() || s.Close.Kind == Revoked {
		return
	}
	for i := range s.Outputs {
		switch o := &s.Outputs[i]; {
		case !t.final(o.SpentAt) || slices.Contains(s.Accounted, o.OutPoint):
		case !o.TimedOut:
			if k, ok := t.collectionOf(o); ok {
				t.result.Collections = append(t.result.Collections, k)
				t.account(o)
			}
		case s.Behind:
			if k, ok := t.keptForward(o); ok {
				t.result.addKept(k)
				t.account(o)
			}
		}
	}
}

// awaitCollection takes an offer as it is reported as paid.
func (t *pass) awaitCollection(h *HTLC) {
	if t.cfg.Collections != nil && t.state.Behind && !h.Own && t.Tip >= int32(h.Expiry) {
		t.result.Awaited = append(t.result.Awaited, htlc.Upstream(h.Origin))
	}
}

// mayYetKeep reports whether an offer that the peer counts as paid, or may, has come back to us or still can.
func (t *pass) mayYetKeep() bool {
	s := &t.state
	return t.cfg.Collections != nil && s.Behind && slices.ContainsFunc(s.Outputs, func(o output) bool {
		switch u := t.unreadAt(&o); {
		case o.SpentAt != 0 && !o.TimedOut, slices.Contains(s.Accounted, o.OutPoint):
			return false
		case o.HTLC != noHTLC:
			return t.timesOut(&o) && s.HTLCs[o.HTLC].Preimage != nil
		default:
			return u != nil && (u.TakenBack != nil || u.Terms != nil && !u.Terms.Offered)
		}
	})
}

// account keeps an output from being reported again.
func (c *Monitor) account(o *output) {
	c.state.Accounted = append(c.state.Accounted, o.OutPoint)
}

// addKept joins the parts of one payment, because a debt is named by its hash.
func (r *Result) addKept(k KeptForward) {
	if i := slices.IndexFunc(r.Kept, func(other KeptForward) bool { return other.Hash == k.Hash }); i >= 0 {
		r.Kept[i].Amount, r.Kept[i].Height = r.Kept[i].Amount+k.Amount, min(r.Kept[i].Height, k.Height)
	} else {
		r.Kept = append(r.Kept, k)
	}
}

// collectionOf takes an output that no timeout has spent.
func (c *Monitor) collectionOf(o *output) (Collection, bool) {
	if o.HTLC != noHTLC {
		h := &c.snap.HTLCs[o.HTLC]
		return Collection{h.ID, o.Amount}, !h.Offered
	}
	if u := c.unreadAt(o); u != nil && u.Preimage != nil {
		return Collection{htlc.YoungerID + uint64(o.OutPoint.Index), o.Amount}, true
	}
	return Collection{}, false
}

// keptForward takes an output that a timeout has spent.
func (c *Monitor) keptForward(o *output) (KeptForward, bool) {
	if o.HTLC != noHTLC {
		h := &c.snap.HTLCs[o.HTLC]
		return KeptForward{h.Hash, h.Amount, o.SpentAt}, h.Offered && c.collectedOffer(o.HTLC)
	}
	u := c.unreadAt(o)
	if u == nil || u.TakenBack == nil {
		return KeptForward{}, false
	}
	// Nothing on chain tells equal HTLCs apart, so each needs a word of its own, and all must have been collected.
	short := [20]byte(u.TakenBack)
	var words []*PeerReport
	for i := range c.state.PeerReports {
		word := &c.state.PeerReports[i]
		if word.Offered && word.Used && !word.isReceipt() && word.Amount.Sat() == o.Amount && hashes.RIPEMD160(word.Hash) == short {
			words = append(words, word)
		}
	}
	if p := c.payoutOf(o); p != nil && len(words) == 0 { // its claim was never mined
		hash := p.Preimage.Hash()
		return KeptForward{hash, o.Amount.Msat(), o.SpentAt}, c.collectedPayouts(hash)
	}
	paid := c.paidAlike(short, o.Amount)
	if len(words) <= paid || slices.ContainsFunc(words, func(word *PeerReport) bool { return !c.collectedWord(word) }) {
		return KeptForward{}, false
	}
	return KeptForward{words[paid].Hash, words[paid].Amount, o.SpentAt}, true
}

func (c *Monitor) collectedOffer(index int) bool {
	h := &c.snap.HTLCs[index]
	return c.state.HTLCs[index].Preimage != nil && !h.Own && c.cfg.Collections.CollectedForward(h.Origin, h.Hash)
}

func (c *Monitor) collectedWord(word *PeerReport) bool {
	if i := c.namedBy(word); i != noHTLC {
		return c.htlcOutputs()[i] == nil && c.collectedOffer(i)
	}
	return c.collectedPayouts(word.Hash)
}

func (c *Monitor) collectedPayouts(hash ln.Hash) bool {
	// reportUnrecorded may have left a payout to such an offer, and then none of the others is its own.
	for i, h := range c.snap.HTLCs {
		if h.Offered && h.Hash == hash && (h.Own || h.Preimage != nil || c.Failed(i)) {
			return false
		}
	}
	return c.cfg.Collections.CollectedPayouts(hash)
}

// paidAlike counts the unread outputs with such terms that the peer has claimed, or is owed.
func (c *Monitor) paidAlike(short [20]byte, amount ln.Sat) (n int) {
	claimed := func(at wire.OutPoint) bool {
		return slices.ContainsFunc(c.state.PaidOut, func(p PaidOut) bool { return p.Output == at && hashes.RIPEMD160(p.Preimage.Hash()) == short })
	}
	for i := range c.state.Outputs {
		o := &c.state.Outputs[i]
		u := c.unreadAt(o)
		if u == nil || o.Amount != amount {
			continue
		}
		if !o.TimedOut && claimed(o.OutPoint) || slices.Equal(u.TakenBack, short[:]) && slices.Contains(c.state.Accounted, o.OutPoint) {
			n++
		}
	}
	return n
}
