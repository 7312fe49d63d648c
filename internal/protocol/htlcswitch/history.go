package htlcswitch

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// This file words the end of a forward for the history.

// endedForward describes a forward that reached the shard of its outgoing channel.
func endedForward(offered *htlc.Outgoing, f *switchkit.Forwarded, o *htlc.Outcome) forwards.Forward {
	r := forwards.Forward{Hash: offered.Hash, In: f.HTLC.Channel, Out: offered.Channel, Amount: f.Amount, Fee: f.Fee}
	switch {
	case o.Preimage != nil:
	case o.Local != nil:
		r.Cause, r.Detail = o.Local.Code, o.Local.Message
	case o.OnionHash == lostOnionHash:
		r.Cause, r.Detail = op.Unavailable, "a failover interrupted it"
	case o.Malformed != 0:
		r.Cause, r.Detail = op.Rejected, "the next node could not read the onion"
	default:
		r.Cause, r.Detail = op.Rejected, "the next node failed it"
	}
	return r
}

// refusedForward describes one that the shard of its incoming channel has refused. p may be nil.
func (sw *Switch) refusedForward(in *htlc.Incoming, p *onion.Payload, f *onion.Failure) forwards.Forward {
	r := forwards.Forward{Hash: in.Hash, In: in.Channel, Amount: in.Amount, Cause: causeOf(f), Detail: f.Code.String()}
	if p != nil && p.Channel != nil {
		r.Out, r.Amount, r.Fee = sw.aliasOf(*p.Channel), p.Amount, max(0, in.Amount-p.Amount)
	}
	return r
}

// refusedTrampoline is the same for a trampoline payment. asked may be nil.
func refusedTrampoline(in *htlc.Incoming, asked *onion.TrampolinePayload, f *onion.Failure) forwards.Forward {
	r := forwards.Forward{Hash: in.Hash, In: in.Channel, Amount: in.Amount, Trampoline: true, Cause: causeOf(f), Detail: f.Code.String()}
	if asked != nil {
		r.Amount, r.Fee = asked.Amount, max(0, in.Amount-asked.Amount)
	}
	return r
}

// Refunded takes a settled forward whose payer has got its money back, or with a negative amount has paid after all.
// The history cannot be rewritten, so it gets a later entry.
func (sw *Switch) Refunded(in ln.ShortID, r *htlc.Reversal) {
	f := forwards.Forward{Hash: r.Hash, In: in}
	if r.Amount > 0 {
		f.Amount, f.Cause, f.Detail = r.Amount, op.Rejected, "its payee was paid, but the incoming HTLC went back to its payer"
	}
	sw.cfg.History.Add(f)
}
