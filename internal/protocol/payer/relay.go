package payer

import (
	"cmp"
	"math"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/meter"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards"
	"harborlane.example/spliced/internal/network/route"
)

// relay is what a payment has for the peer that asked us to make it.
type relay struct {
	// In is the amount of the incoming HTLC.
	In      ln.Msat `cbor:"1,keyasint,omitzero"`
	Secrets Secrets `cbor:"2,keyasint,omitzero"`
	// Reason, if set, is the failure to answer with: the payee's refusal, or a higher price.
	Reason []byte `cbor:"3,keyasint,omitempty"`
	// Out is the channel of the first part that was paid, or else of the last that failed.
	Out ln.ShortID `cbor:"4,keyasint,omitzero"`
	// Unsure says that a lost state, or a close, may have paid a part that is not listed as paid.
	Unsure bool `cbor:"5,keyasint,omitzero"`
}

// Secrets are those of a trampoline payment's two onions.
type Secrets struct {
	Outer onion.Secret `cbor:"1,keyasint,omitzero"`
	Inner onion.Secret `cbor:"2,keyasint,omitzero"`
}

// Fail returns the reason for update_fail_htlc.
func (s Secrets) Fail(f onion.Failure) []byte { return onion.Wrap(s.Outer, onion.Fail(s.Inner, f)) }

// Request is a trampoline payment that a peer has irrevocably committed to.
type Request struct {
	In      *htlc.Incoming
	Payload *onion.TrampolinePayload
	Secrets Secrets
	// Fee is the least that we keep.
	Fee ln.Msat
}

// Reprice changes what we ask for a relay.
func (py *Payer) Reprice(price ln.Policy) { py.cfg.Price = price }

// Underpaid returns the failure for a request that does not pay our price, or nil. The price that it names would be taken.
func (py *Payer) Underpaid(r *Request) *onion.Failure {
	price := raised(py.cfg.Price, r.Payload.Amount, r.Fee, 0)
	if r.In.Amount-r.Payload.Amount < max(r.Fee, price.Fee(r.Payload.Amount)) || int64(r.In.Expiry)-int64(r.Payload.Expiry) < int64(price.ExpiryDelta) {
		return &onion.Failure{Code: onion.TrampolineFeeOrExpiry, Price: price}
	}
	return nil
}

// Relay begins a payment for a peer. The hash and the limits come from its HTLC, and never from an onion.
func (py *Payer) Relay(r *Request) {
	in, asked := r.In, r.Payload
	p := &payment{
		ID: htlc.PaymentID{Channel: in.Channel, HTLC: in.ID},
		To: Recipient{
			Payee: asked.Payee, Hash: in.Hash, Total: asked.Payment.Total, Secret: asked.Payment.Secret, Metadata: asked.Metadata,
			Hints: asked.Hints, MultiPart: asked.Features.Has(lnwire.BasicMPP), Expiry: asked.Expiry, Set: asked.Set,
		},
		partSet: partSet{Deliver: asked.Amount, Budget: in.Amount - r.Fee, Horizon: in.Expiry},
		Relay:   &relay{In: in.Amount, Secrets: r.Secrets},
	}
	if len(asked.Paths) > 0 {
		py.hide(&p.To, asked.Paths)
	}
	p.Nearby.Ways = WaysTo(py.cfg.Self, &p.To)
	py.begin(p)
	if in.Inherited {
		py.doubt(p)
	}
}

// passRefusal has the payer told what the payee said. Only the height is the payee's own word.
func (r *relay) passRefusal(f onion.Failure) {
	passed := onion.Failure{Code: onion.PermanentNodeFailure}
	if f.Code == onion.IncorrectDetails {
		passed = onion.Failure{Code: f.Code, Amount: uint64(r.In), Height: f.Height}
	}
	r.Reason = r.Secrets.Fail(passed)
}

// The search for a price allows a route 5% and 50 sat, and the blocks that leave a payer's HTLC within two weeks.
var widestRoute = ln.Policy{BaseFee: 50_000, FeePPM: 50_000, ExpiryDelta: 1440}

func widened(q *route.Query) *route.Query {
	q.FeeLimit, q.MaxDelta = max(q.FeeLimit, widestRoute.Fee(q.Amount)), max(q.MaxDelta, uint32(widestRoute.ExpiryDelta))
	return q
}

// spareBlocks are added to a price, as is a quarter of its routes' fees, so that the next try has a choice of routes.
const spareBlocks = 72

// namePrice stops a relay that has no route within its limits, and has its payer told the price of some dearer paths.
// why says what became of the cheaper ones. If that can pass, the payer is told so, and may rather wait.
func (py *Payer) namePrice(p *payment, paths []route.Path, why *op.Error) {
	for _, pt := range p.Parts {
		paths = append(paths, pt.path())
	}
	var fees, baseFees ln.Msat
	var blocks uint32
	for _, path := range paths {
		fees, blocks = fees+path.Fee(), max(blocks, path.Delta())
		for _, hop := range path.Hops {
			baseFees += hop.Policy.BaseFee
		}
	}
	price := raised(py.cfg.Price, p.Deliver, p.Relay.In-p.Budget+withSpare(fees), withSpare(baseFees))
	blocks += max(py.margin(p)+bolt3.ClaimWindow, p.LeastSlack) + spareBlocks
	price.ExpiryDelta = max(price.ExpiryDelta, uint16(min(blocks, math.MaxUint16)))
	failure := onion.Failure{Code: onion.TrampolineFeeOrExpiry, Price: price}
	if code := MoreUseful(p.Failure, why).Code; code.Retryable() {
		failure.Cause = cmp.Or(causes[code], onion.CauseOther)
	}
	p.Relay.Reason = p.Relay.Secrets.Fail(failure)
	py.cfg.Meter.Count(meter.RelayRepriced)
	py.stop(p, op.Errorf(op.NoRoute, "every route costs more than the payer has paid"))
}

// raised returns a price that comes to at least fee for an amount. Only the routes' base fees go into its own, since a
// payer applies it to each of its parts, whatever their sizes.
func raised(price ln.Policy, amount, fee, baseFees ln.Msat) ln.Policy {
	if fee <= price.Fee(amount) {
		return price
	}
	ppm := float64(fee-price.BaseFee-baseFees) / float64(amount) * 1e6
	price.FeePPM = max(price.FeePPM, uint32(min(max(ppm, 0), 1e6)))
	price.BaseFee = min(price.BaseFee+max(0, fee-price.Fee(amount)), lnwire.MaxBaseFee)
	return price
}

// WentBy comes before a part's Result, and notes its channel for the history.
func (py *Payer) WentBy(id htlc.PaymentID, channel ln.ShortID) {
	if p := py.payments[id]; p != nil && p.Relay != nil && p.Preimage == nil && channel != 0 {
		p.Relay.Out = channel
	}
}

// forward describes a relay that has ended.
func (p *payment) forward() forwards.Forward {
	f := forwards.Forward{Hash: p.To.Hash, In: p.ID.Channel, Out: p.Relay.Out, Amount: p.spent(), Trampoline: true}
	if p.Preimage == nil {
		f.Amount, f.Cause, f.Detail = p.Deliver, p.Failure.Code, p.Failure.Message
	}
	f.Fee = p.Relay.In - f.Amount
	if p.Preimage != nil {
		f.Fee -= p.undelivered()
	}
	return f
}

// endRelay books a relay that was paid, and fails the incoming HTLC of one that was not.
func (py *Payer) endRelay(p *payment) {
	f := p.forward()
	py.cfg.History.Add(f)
	if p.Preimage != nil {
		py.cfg.Feed.Forwarded(f.Amount, f.Fee)
		py.cfg.PaidIn(p.ID.Channel, f.Amount, f.Fee)
		py.returnSurplus(p)
		py.cfg.Meter.Count(meter.RelaySettled)
		return
	}
	reason := p.Relay.Reason
	if reason == nil {
		reason = p.Relay.Secrets.Fail(relayFailure(p.Failure.Code))
	}
	py.host.Resolve(p.ID.Channel, p.ID.HTLC, htlc.Outcome{Reason: reason})
	py.cfg.Meter.Count(meter.RelayFailed)
}

var causes = map[op.Code]onion.Cause{op.Paused: onion.CausePaused, op.PeerOffline: onion.CauseOffline, op.Busy: onion.CauseBusy}

// relayFailure tells a payer whether to try again. It says nothing of our balances or routes.
func relayFailure(code op.Code) onion.Failure {
	if code == op.NoRoute || code == op.NotFound || code == op.Invalid {
		return onion.Failure{Code: onion.UnknownNextTrampoline}
	}
	return onion.Failure{Code: onion.TemporaryTrampolineFailure, Cause: causes[code]}
}
