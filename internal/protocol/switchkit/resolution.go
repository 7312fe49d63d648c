package switchkit

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/slot"
)

// Resolution goes to the shard of an incoming HTLC.
type Resolution struct {
	HTLC    IncomingID
	Outcome htlc.Outcome
	// Amount and Fee are set once for each settled forward, and not in a repeat.
	Amount, Fee ln.Msat
	Voucher     Voucher
}

// PartResult goes to the shard of a payment in parts, from that of a part's channel.
type PartResult struct {
	Origin  []byte
	Outcome htlc.Outcome
	// Channel is the one that it went by. It is zero in a repeat.
	Channel ln.ShortID
	Voucher Voucher
}

func init() { codec.Register(codec.Messages{322: &Resolution{}, 370: &PartResult{}}) }

func (r *Resolution) Walk(w *codec.Walker) {
	codec.Number(w, &r.HTLC.Channel)
	codec.Number(w, &r.HTLC.ID)
	r.Outcome.Walk(w)
	if w.More(r.Amount != 0 || r.Voucher.Counted) {
		codec.Number(w, &r.Amount)
		codec.Number(w, &r.Fee)
	}
	r.Voucher.walkLast(w)
}

func (r *PartResult) Walk(w *codec.Walker) {
	codec.Bytes(w, &r.Origin)
	r.Outcome.Walk(w)
	if w.More(r.Channel != 0 || r.Voucher.Counted) {
		codec.Number(w, &r.Channel)
	}
	r.Voucher.walkLast(w)
}

func (l *Resolution) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(l.HTLC.Channel) }

func (l *PartResult) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return SlotOfPayment(d, htlc.ReadPart(l.Origin).Of)
}

func (s *Shard) Fail(from Upstream, f onion.Failure) {
	s.Answer(from, htlc.Outcome{Reason: onion.Fail(from.Secret, f)})
}

func (s *Shard) Answer(from Upstream, o htlc.Outcome) {
	s.SendResolution(Resolution{HTLC: from.HTLC, Outcome: o})
}

func (s *Shard) SendResolution(r Resolution) {
	to, _ := s.ShardOfAlias(r.HTLC.Channel)
	s.draft = r
	s.Deliver(to, &s.draft)
}

// Resolve is the only way in which an incoming HTLC of this shard is answered.
func (s *Shard) Resolve(channel ln.ShortID, id uint64, o htlc.Outcome) (untold *htlc.Settled) {
	collected, untold := s.Channels.Resolve(channel, id, o)
	s.Clearer.received += collected
	return untold
}

// RefusalCause gives an oversized HTLC no cause, as for a lack of funds.
func RefusalCause(in *htlc.Incoming) (cause onion.Cause) {
	if in.Oversized {
		return cause
	}
	return onion.CauseBusy
}
