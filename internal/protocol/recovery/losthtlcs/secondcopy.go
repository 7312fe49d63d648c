package losthtlcs

import (
	"math"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/switchkit"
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

func (*secondCopy) toRecovery() {}
func (*lateCopy) toRecovery()   {}
func (*lateCopy) ToEveryOwner() {}

func init() { codec.Register(codec.Messages{375: &secondCopy{}, 376: &lateCopy{}}) }

// copyNumber tells a copy from the parts of a relay, among which it is stored and repeated.
const copyNumber = math.MaxUint32

func copyOf(s *htlc.Settled) *secondCopy {
	part := htlc.Part{Of: htlc.PaymentID{Channel: s.Channel, HTLC: s.ID}, Number: copyNumber, Amount: s.Amount, Horizon: s.Expiry}
	return &secondCopy{Origin: part.Origin(), Preimage: s.Preimage}
}

// KeepCopy makes one at once, for a forward whose payee will not repeat the preimage. expiry is that of the outgoing HTLC.
func (rec *Recovery) KeepCopy(origin []byte, expiry uint32, preimage *ln.Preimage) {
	if htlc.IsPlainForward(origin) {
		f := switchkit.ReadForward(origin)
		in := htlc.Settled{Channel: f.HTLC.Channel, ID: f.HTLC.ID, Amount: f.Amount + f.Fee, Expiry: expiry + uint32(htlc.Slack(origin))}
		rec.carrier.keep(copyOf(&in).Origin, preimage)
	}
}

// Settling is shown each preimage for an incoming HTLC of this shard, before its channel is.
func (rec *Recovery) Settling(r *switchkit.Resolution) {
	rec.lostOffers.settling(r.HTLC)
	rec.keepIfForgotten(r.HTLC, r.Outcome.Preimage)
	if r.Amount != 0 {
		(*lostRelays)(rec).bookDust(r)
	}
}

// Untold takes an HTLC that has been settled while its payer is away, and the shard that its preimage came from.
func (rec *Recovery) Untold(settled *htlc.Settled, from group.Index) {
	if from != rec.env.Self() {
		rec.shard.Box.Send(from, copyOf(settled))
	}
}

// Bequeath takes the settled HTLCs that their payers have yet to sign for, just before a handover, and stores their preimages
// where the target gets them. A payee that moves stays current, so nothing would show that an override here had lost them.
func (rec *Recovery) Bequeath(settled []*htlc.Settled) {
	for _, s := range settled {
		s.Amount = 0 // as in copyUntold
		rec.carrier.store(copyOf(s).Origin, &s.Preimage)
	}
}

// TakesResult is shown the outcome of each part. It takes those that are second copies, and so belong to no payment.
func (rec *Recovery) TakesResult(r *switchkit.PartResult) bool {
	(*lostRelays)(rec).book(r)
	part := htlc.ReadPart(r.Origin)
	if r.Outcome.Preimage != nil && part.Of.IsRelay() {
		rec.keepIfForgotten(switchkit.IncomingID{Channel: part.Of.Channel, ID: part.Of.HTLC}, r.Outcome.Preimage)
	}
	if part.Number == copyNumber {
		rec.shard.Resolve(part.Of.Channel, part.Of.HTLC, r.Outcome)
	}
	return part.Number == copyNumber
}

// copyUntold follows each block.
func (c *carrier) copyUntold(height int32) {
	for _, s := range c.rec.channels.Untold(height - 1) {
		s.Amount = 0 // It must not be booked, since it may be the end of a relay or of a forward within this shard.
		c.rec.shard.TellAll((*lateCopy)(copyOf(s)))
	}
}

// repeatKept answers a doubtful forward whose preimage this shard keeps, and reports whether it has.
func (c *carrier) repeatKept(o *htlc.Outgoing) bool {
	if o.Origin[0] != htlc.OriginForward {
		return false
	}
	in := switchkit.ReadForward(o.Origin).HTLC
	return c.repeatFor(htlc.PaymentID{Channel: in.Channel, HTLC: in.ID}, o.Expiry+uint32(htlc.Slack(o.Origin))) > 0
}
