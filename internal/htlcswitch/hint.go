package htlcswitch

import (
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// A hint takes a forward's preimage to the incoming HTLC without waiting at the gate. It holds only what
// a peer has revealed, changes no counter of the mail, and stands in for no letter: the resolution follows
// as ever. To claim with it cannot lose money, whatever becomes of the sender's record. That is not so of
// a failure, nor of our own invoice's preimage, which is a secret until every part's claim is durable.
//
// It saves a gate and costs an event, so only a forward that is slower than usual gets one.
// See journal/gathering.md.
type hint struct {
	HTLC     htlcID
	Preimage ln.Preimage
}

// Walk implements codec.Flat.
func (h *hint) Walk(w *codec.Walker) {
	codec.Number(w, &h.HTLC.Channel)
	codec.Number(w, &h.HTLC.ID)
	w.Array(h.Preimage[:])
}

func init() { codec.Register(345, &hint{}) }

// usualForwards is about how many the usual time is the mean of.
const usualForwards = 64

// Revealed comes before Resolved, for an HTLC whose peer had acknowledged it. Any later leader of this shard
// therefore has that HTLC, and will answer for it.
func (sw *Switch) Revealed(origin []byte, preimage *ln.Preimage) {
	if !htlc.IsForward(origin) {
		return
	}
	incoming := readForward(origin).htlc
	to, _ := sw.shardOfAlias(incoming.Channel)
	offered, timed := sw.offeredAt[incoming]
	if !timed || to == sw.env.Self() {
		return
	}
	excess := sw.env.Now().Sub(offered).Abs() - sw.usualForward
	sw.usualForward += excess / usualForwards
	if excess > 0 {
		sw.env.SendAhead(to, &hint{incoming, *preimage})
	}
}

// TakeHint reports whether a message was one.
func (sw *Switch) TakeHint(m *group.Message) bool {
	h, ok := m.Body.(*hint)
	if ok {
		sw.channels.ClaimEarly(h.HTLC.Channel, h.HTLC.ID, &h.Preimage)
	}
	return ok
}

// bookKept enters a forward that has failed after a hint had claimed it: the leader that sent the hint was
// deposed, and the payee did not show its heir the preimage.
func (sw *Switch) bookKept(l *unsealed) {
	if hash, claimed := sw.channels.Claimed(l.HTLC.Channel, l.HTLC.ID); claimed {
		sw.cfg.Feed.File(&op.Loss{Channel: l.HTLC.Channel, HTLC: l.HTLC.ID, Hash: hash, Amount: -l.Amount - l.Fee, At: sw.env.Now()})
	}
}
