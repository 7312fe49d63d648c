package htlcswitch

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/meter"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/payments"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// relay takes an HTLC whose onion ends here and holds an inner one. It returns a failure if that could not be opened.
func (sw *Switch) relay(from switchkit.Upstream, in *htlc.Incoming, outer *onion.Payload, inner *onion.Layer) *onion.Failure {
	if inner == nil {
		return &onion.Failure{Code: onion.InvalidPayload}
	}
	r := &payer.Request{In: in, Secrets: payer.Secrets{Outer: from.Secret, Inner: inner.Secret}}
	if inner.Next == nil { // We are the only trampoline on a route.
		r.Payload, _ = onion.DecodeTrampolinePayload(inner.Payload)
	}
	f := sw.malformedRelay(r, outer)
	if f == nil {
		r.Fee = sw.policies.LeastFee(r.Payload.Amount, sw.env.Now())
	}
	// What stands in a relay's way today need not have stopped a state that we have lost.
	if f == nil && !in.Inherited {
		f = sw.refusedRelay(r)
	}
	if f == nil {
		sw.payer.Relay(r)
	} else {
		sw.cfg.Meter.Count(meter.RelayRefused)
		sw.cfg.History.Add(refusedTrampoline(in, r.Payload, f))
		sw.shard.Answer(from, htlc.Outcome{Reason: r.Secrets.Fail(*f)})
	}
	return nil
}

// relayed takes one that has been booked as a forward.
func (sw *Switch) relayed(in ln.ShortID, amount, fee ln.Msat) {
	sw.cfg.PaidIn(in, amount, fee)
	sw.shard.Clearer.Fold(sw.shard.SlotOf(in), fee)
}

// malformedRelay returns the failure that every state of the node gives a request, or nil.
func (sw *Switch) malformedRelay(r *payer.Request, outer *onion.Payload) *onion.Failure {
	switch in, asked := r.In, r.Payload; {
	case !sw.cfg.Hub:
		return &onion.Failure{Code: onion.UnknownNextTrampoline}
	case asked == nil || asked.Amount <= 0 || asked.Payment.Total < asked.Amount || len(asked.Hints) > payments.MaxHints:
		return &onion.Failure{Code: onion.InvalidPayload}
	case in.Amount < outer.Amount || outer.Payment != nil && outer.Payment.Total != in.Amount: // A relay has one incoming HTLC.
		return &onion.Failure{Code: onion.FinalIncorrectAmount, Amount: uint64(in.Amount)}
	case in.Expiry < outer.Expiry:
		return &onion.Failure{Code: onion.FinalIncorrectExpiry, Height: in.Expiry}
	case asked.Payee == sw.shard.ID:
		return &onion.Failure{Code: onion.UnknownNextTrampoline}
	}
	return nil
}

// refusedRelay applies what would refuse a forward, and our price.
func (sw *Switch) refusedRelay(r *payer.Request) *onion.Failure {
	switch in := r.In; {
	case sw.cfg.Trampoline == ln.Policy{} || sw.shard.BlocksLeft(in.Expiry) > switchkit.MaxExpiry:
		return &onion.Failure{Code: onion.UnknownNextTrampoline}
	case sw.shard.Unable() != nil || sw.shard.BlocksLeft(r.Payload.Expiry) < switchkit.MinOfferDelta:
		return &onion.Failure{Code: onion.TemporaryTrampolineFailure}
	case in.Refuse || in.OnTrust || in.Abandoned:
		return &onion.Failure{Code: onion.TemporaryTrampolineFailure, Cause: switchkit.RefusalCause(in)}
	}
	return sw.payer.Underpaid(r)
}
