package htlcswitch

import (
	"math"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
)

// The payee's shard forgets a preimage once the payer's shard has it. If the payer is away, an override of that shard could then
// lose the hub's only copy. So in that case, or if the payee keeps no receipts, other shards keep a second copy, as they do for the parts of a relay.
// See journal/one-shard-goes-back.md.

type (
	// secondCopy goes back to the shard that the preimage came from.
	secondCopy struct {
		// Origin is that of an htlc.Part with the copyNumber.
		Origin   []byte      `cbor:"1,keyasint,omitzero"`
		Preimage ln.Preimage `cbor:"2,keyasint,omitzero"`
	}
	// lateCopy is for a payer that left just as the preimage came. By then it is not known where from, so it goes to every shard.
	lateCopy secondCopy
)

func (*secondCopy) betweenSwitches() {}
func (*lateCopy) betweenSwitches()   {}
func (*lateCopy) ToEveryOwner()      {}

func init() { codec.Register(codec.Messages{375: &secondCopy{}, 376: &lateCopy{}}) }

// copyNumber tells a copy from the parts of a relay, among which it is stored and repeated.
const copyNumber = math.MaxUint32

func copyOf(s *htlc.Settled) *secondCopy {
	part := htlc.Part{Of: htlc.PaymentID{Channel: s.Channel, HTLC: s.ID}, Number: copyNumber, Amount: s.Amount, Horizon: s.Expiry}
	return &secondCopy{Origin: part.Origin(), Preimage: s.Preimage}
}

// KeepCopy makes one at once, for a forward whose payee will not repeat the preimage. expiry is that of the outgoing HTLC.
func (sw *Switch) KeepCopy(origin []byte, expiry uint32, preimage *ln.Preimage) {
	if htlc.IsPlainForward(origin) {
		f := readForward(origin)
		in := htlc.Settled{Channel: f.htlc.Channel, ID: f.htlc.ID, Amount: f.amount + f.fee, Expiry: expiry + uint32(htlc.Slack(origin))}
		sw.carrier.keep(copyOf(&in).Origin, preimage)
	}
}

// resolve takes the outcome of an incoming HTLC.
func (c *carrier) resolve(from group.Index, r *resolution) {
	sw := c.sw
	if r.Outcome.Preimage != nil {
		sw.lostOffers.settling(r.HTLC)
		sw.keepIfForgotten(r.HTLC, r.Outcome.Preimage)
	}
	if r.Amount != 0 {
		sw.cfg.PaidIn(r.HTLC.Channel, r.Amount, r.Fee)
		(*lostRelays)(sw).bookDust(r)
	}
	untold := sw.resolve(r.HTLC.Channel, r.HTLC.ID, r.Outcome)
	if untold != nil && from != sw.env.Self() {
		sw.box.Send(from, copyOf(untold))
	}
}

// result takes the outcome of a part, or a copy that has come back.
func (c *carrier) result(r *partResult) {
	(*lostRelays)(c.sw).book(r)
	part := htlc.ReadPart(r.Origin)
	if r.Outcome.Preimage != nil && part.Of.IsRelay() {
		c.sw.keepIfForgotten(htlcID{Channel: part.Of.Channel, ID: part.Of.HTLC}, r.Outcome.Preimage)
	}
	if part.Number == copyNumber {
		c.sw.resolve(part.Of.Channel, part.Of.HTLC, r.Outcome)
	} else {
		c.sw.payer.WentBy(part.Of, r.Channel)
		c.sw.payer.Result(part, r.Outcome)
	}
}

// copyUntold follows each block.
func (c *carrier) copyUntold(height int32) {
	for _, s := range c.sw.channels.Untold(height - 1) {
		s.Amount = 0 // It must not be booked, since it may be the end of a relay or of a forward within this shard.
		c.sw.tellAll((*lateCopy)(copyOf(s)))
	}
}

// repeatKept answers a doubtful forward whose preimage this shard keeps, and reports whether it has.
func (c *carrier) repeatKept(o *htlc.Offer) bool {
	if o.Origin[0] != htlc.OriginForward {
		return false
	}
	in := readForward(o.Origin).htlc
	return c.repeatFor(htlc.PaymentID{Channel: in.Channel, HTLC: in.ID}, o.Expiry+uint32(htlc.Slack(o.Origin))) > 0
}
