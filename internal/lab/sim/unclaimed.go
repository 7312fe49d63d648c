package sim

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
)

// closeOnLeaderlessHub has the payee of a held forward take it on chain, and its payer close, while the hub has one machine.
func (w *world) closeOnLeaderlessHub() {
	const amount ln.Msat = 20_000_000
	able := where(w.live(), func(c *channel) bool {
		return c.ends[0].sound() && c.ends[1].sound() && c.ends[0].stored.Channel.Owed == 0
	})
	in := pick(w, where(able, func(c *channel) bool { return c.endOf(w.hub).other().view().Spendable > 2*amount })...)
	if in == nil {
		return
	}
	payer := in.endOf(w.hub).other()
	out := pick(w, where(able, func(c *channel) bool { return c.endOf(payer.node) == nil && c.endOf(w.hub).view().Spendable > 2*amount })...)
	if out == nil {
		return
	}
	p := w.begin(payer, out.endOf(w.hub).other(), amount, holdForScript)
	w.sleep(3 * time.Second)
	p.intent = holdThenSettle
	if _, offered := p.to.other().offered[p.order.Hash]; !offered || !w.leaveOneMachine() {
		p.endHold()
		return
	}
	p.endHold()
	w.sleep(time.Second)
	p.to.close(true)
	p.from.close(true)
	w.sleep(leaderlessFor - 2*time.Second)
	if p.to.claimedOnChain(p) {
		if !p.from.claimedOnChain(p) {
			w.fail("the payer of %v can take it back, since the hub has no leader", p)
		}
		w.count("HTLCs claimed without a leader")
	}
	w.sleep(convergeWithin)
}

// claimedOnChain reports whether a block has a spend of the channel's close that shows a payment's preimage.
func (e *end) claimedOnChain(p *payment) bool {
	commitment, _ := e.spender(e.stored.Channel.Funding)
	for i := 0; commitment != nil && i < len(commitment.TxOut); i++ {
		spender, _ := e.spender(wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(i)})
		if spender != nil && slices.ContainsFunc(spender.TxIn, func(in *wire.TxIn) bool {
			preimage, shown := bolt3.PreimageIn(in.Witness)
			return shown && preimage == p.preimage
		}) {
			return true
		}
	}
	return false
}
