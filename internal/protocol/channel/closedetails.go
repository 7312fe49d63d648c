package channel

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A restored node lacks the peer's signatures for a commitment that it published after its backup, and the peer's
// basepoints in a channel that is younger than that. It needs them to spend HTLCs, so it asks for them again.

// askForDetails does so once on each connection, and again if the peer may have ignored that.
func (r *resolver) askForDetails() {
	c := r.c
	if id, lacks := r.monitor.LacksDetails(); lacks && id != r.telling.askedAbout && c.ID != (ln.ChannelID{}) {
		r.telling.askedAbout = id
		c.raise(&events.Tell{Message: &lnwire.AskCloseDetails{On: c.on(), TxID: id, Receipts: c.Recovers()}})
	}
}

// giveDetails answers once we have seen that commitment mined too. Our preimages go first, so that the peer
// takes back nothing that we count as paid.
func (r *resolver) giveDetails() {
	c, question := r.c, r.telling.question
	if question == nil || c.Recovers() || !c.spent() || question.TxID != r.Progress.TxID {
		return
	}
	if question.Receipts {
		r.remindSince(0)
	}
	r.telling.question, r.telling.asked = nil, true
	r.tellPaid()
	var signed []lnwire.SignedHTLC
	for _, k := range r.monitor.Cosign() {
		signed = append(signed, lnwire.SignedHTLC{
			Output: k.Output.Index, Offered: !k.Terms.Offered, Windowed: k.Terms.Windowed, Bonded: k.Terms.Bonded, Signature: k.Signature,
			HTLCTerms: lnwire.HTLCTerms{ID: k.ID, Amount: k.Terms.Amount, Hash: k.Terms.Hash, Expiry: k.Terms.Expiry},
		})
	}
	for first := true; first || len(signed) > 0; first = false {
		us, n := &r.frozen.Us, min(len(signed), lnwire.MaxSignedHTLCs)
		c.raise(&events.Tell{Message: &lnwire.CloseDetails{On: c.on(), HTLCBasepoint: us.HTLC, DelayedBasepoint: us.Delayed, Delay: us.Delay, HTLCs: signed[:n]}})
		signed = signed[n:]
	}
}

// RecallBasepoints gives a stand-in those of its peer. Any other channel has them.
func RecallBasepoints(c *Channel, htlc, delayed curve.Point, delay uint16) {
	if r := c.resolver(); r != nil && r.monitor.TakeBasepoints(htlc, delayed, delay) {
		r.unsavedFrozen = true
	}
}

func (r *resolver) receiveDetails(m *lnwire.CloseDetails) {
	id, lacks := r.monitor.LacksDetails()
	if !lacks {
		return
	}
	RecallBasepoints(r.c, m.HTLCBasepoint, m.DelayedBasepoint, m.Delay)
	var all []onchain.Cosigned
	for _, h := range m.HTLCs {
		all = append(all, onchain.Cosigned{
			Output: wire.OutPoint{Hash: id, Index: h.Output}, ID: h.ID, Signature: h.Signature,
			Terms: bolt3.HTLC{Offered: !h.Offered, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Windowed: h.Windowed, Bonded: h.Bonded},
		})
	}
	r.monitor.TakeCosigned(all)
}
