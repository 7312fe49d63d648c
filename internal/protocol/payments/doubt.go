package payments

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// This file has what lost state does to a payment. Package restore says which are in doubt.

var (
	errMayBeRepeated = op.Errorf(op.OutcomeUnknown, "this payment had failed, and a state that the node has lost may have repeated it")
	errMayBeFinished = op.Errorf(op.OutcomeUnknown, "this payment was in flight in a stale backup, and may have ended either way since")
	errMayBeSent     = op.Errorf(op.OutcomeUnknown, "a peer says that a state which the node has lost sent this payment")
)

// doubtFailure returns what a payment's failure must read as if a lost state may have paid it, or else nil.
// A retryable failure stays retryable if the payment may as well be a new one.
func (snd *Sender) doubtFailure(p *payment, pay *op.Pay, failure *op.Error) *op.Error {
	switch {
	case snd.restore.MayBeRepeated(p.Created, p.Status):
		return errMayBeRepeated
	case snd.restore.MayReuseLostKey(p.Created), snd.restore.SeemsToPredate(pay.Issued, p.Created):
		return errMayPredate(failure)
	case !snd.restore.MayPredate(pay, p.Created, failure.Code) && !snd.restore.MayRetryLostKey(pay, p.Created) && !snd.retriedAcrossOverride(p):
		return nil
	case failure.Code.Retryable():
		return errThisTry(*failure)
	}
	return errMayPredate(failure)
}

// retriedAcrossOverride reports whether an earlier try of a payment may have had a repeat in the records that an override lost.
func (snd *Sender) retriedAcrossOverride(p *payment) bool {
	return (p.Rounds > 1 || p.Status == op.PaymentFailed) && snd.restore.BeforeOverride(p.Created)
}

// DoubtRefusal is shown each request before it is admitted. A payment that comes with its final refusal, as that of an
// expired invoice does, is judged like one that has failed here. If that makes it unknown, it has Begun.
func (snd *Sender) DoubtRefusal(request any) {
	keyed, ok := request.(*op.Keyed)
	if !ok || !snd.restore.Restored() || keyed.Refusal == nil || keyed.Refusal.Code.Retryable() {
		return
	}
	if b, ok := keyed.Request.(*op.BindKey); ok && keyed.Refusal.Code == op.Rejected && !snd.Begun(b) &&
		(snd.restore.JustResumed(snd.env.Now()) || b.NoHistory && snd.restore.AwaitsRetries()) {
		keyed.Refusal = errMayPredate(keyed.Refusal) // An address's server may refuse because it has been paid.
	}
	pay, ok := keyed.Request.(*op.Pay)
	if !ok || snd.Begun(pay) {
		return
	}
	p, rival := snd.paymentFor(pay)
	if snd.sentByLostState(p, rival) {
		snd.endUnknown(p, rival, errMayBeSent)
	} else if doubt := snd.doubtFailure(p, pay, keyed.Refusal); doubt != nil {
		snd.endUnknown(p, rival, doubt)
	}
}

// endUnknown takes the results of paymentFor.
func (snd *Sender) endUnknown(p, rival *payment, why *op.Error) {
	if rival != nil {
		snd.setAside(rival)
	}
	p.Failure = why
	snd.finish(p, op.PaymentUnknown)
}

// mayHavePaid reports whether an invoice that we have no record of paying is old enough for a lost state to have paid it.
func (snd *Sender) mayHavePaid(pay *op.Pay) bool {
	return snd.restore.Predates(pay.Issued) && snd.env.Get(switchkit.HashKey(keyspace.Payments, pay.Hash)) == nil
}

// predatesField marks the failure of a payment that is unknown only because its invoice or its key may predate a restore.
const predatesField = "invoice"

func errMayPredate(failure *op.Error) *op.Error {
	err := op.Errorf(op.OutcomeUnknown, "this try has failed (%s: %s), but the request may be older than the node's restore, so its lost state may have paid it", failure.Code, failure.Message)
	err.Field = predatesField
	return err
}

// errThisTry marks a retryable failure. The call gets it as usual, but the payment reads as unknown until its next try.
func errThisTry(failure op.Error) *op.Error {
	failure.Field = predatesField
	return &failure
}

func (p *payment) onlyThisTryFailed() bool {
	return p.Status == op.PaymentFailed && p.Failure.Field == predatesField && p.Failure.Code.Retryable()
}

// blocksHash reports whether no other key may try the hash of a payment, which may be nil.
func (p *payment) blocksHash() bool {
	return p != nil && p.Status != op.PaymentFailed && (p.Status != op.PaymentUnknown || p.Failure == nil || p.Failure.Field != predatesField)
}

// sentByLostState goes by the peers' word. It does not depend on an invoice's date, which is too late if the payee's clock is ahead of ours.
func (snd *Sender) sentByLostState(p, rival *payment) bool {
	unrecorded := p.Status == "" && (rival == nil || rival.Status == op.PaymentUnknown)
	return unrecorded && snd.restore.Forgetful() && (snd.cfg.HasPayout(p.Hash) || snd.channels.ToldOfOffer(p.Hash))
}

// doubtPayment makes a payment that has been read unknown, if a lost state may have made it. It stores nothing.
func (snd *Sender) doubtPayment(p *payment) (changed bool) {
	if p == nil || !snd.restore.Reviewing() {
		return false
	}
	switch since, frozen := snd.restore.Frozen(); {
	case !snd.restore.Covers(p.Created):
		if p.Status != op.PaymentFailed || !snd.restore.MayReuseLostKey(p.Created) {
			return false
		}
		p.Failure = errMayPredate(p.Failure)
	case p.Status == op.PaymentFailed:
		p.Failure = errMayBeRepeated
	case p.Status == op.PaymentPending && (frozen || snd.restore.Copied() || snd.restore.Resumed()):
		p.Failure, p.Ended, p.Flight, p.Orphaned = errMayBeFinished, since, nil, p.Flight
	default:
		return false
	}
	p.Status = op.PaymentUnknown
	return true
}

// payment reads one as the review will leave it, or returns nil.
func (snd *Sender) payment(key []byte) *payment {
	p := switchkit.Load[payment](snd.env, key)
	snd.doubtPayment(p)
	return p
}

// Review takes a row that a review covers.
func (snd *Sender) Review(row *op.Payment) {
	if row.Status != op.PaymentFailed && row.Status != op.PaymentPending {
		return
	}
	key := switchkit.HashKey(keyspace.Payments, row.Hash)
	p := switchkit.Load[payment](snd.env, key)
	if p == nil || p.Key != row.Key {
		if p != nil && p.Status == op.PaymentSucceeded {
			return
		}
		key = earlierPaymentKey(row.Hash, row.Key)
		p = switchkit.Load[payment](snd.env, key)
	}
	if snd.doubtPayment(p) {
		snd.env.Put(key, codec.Marshal(p))
		if p.Orphaned != nil {
			snd.answerWaiting(p.Hash, p.view())
		}
		snd.shard.Announce(p.view())
	}
}

// orphanFailed takes the late failure of a flight that was given up. No other route is tried: the payee may have been paid otherwise by now.
func (snd *Sender) orphanFailed(p payment, a switchkit.AttemptID, o htlc.Outcome) bool {
	p.Flight, p.Orphaned = p.Orphaned, nil
	if p.Status != op.PaymentUnknown || p.Flight == nil || p.attempt() != a {
		return false
	}
	if p.Failure = o.Local; o.Local == nil {
		p.Failure = p.explain(snd.routes(p.Flight.Request)[a.Route], o).Err
	}
	snd.tryRoutes(&p, nil)
	return true
}

var errOrphaned = op.Errorf(op.OutcomeUnknown, "the hub lost records while this payment was in flight, and it is long overdue")

// InFlight returns the attempt that a payment waits for, and its final expiry.
func (snd *Sender) InFlight(hash ln.Hash) (a switchkit.AttemptID, expiry uint32, ok bool) {
	if p := switchkit.Load[payment](snd.env, switchkit.HashKey(keyspace.Payments, hash)); p != nil && p.Flight != nil {
		return p.attempt(), p.Flight.FinalExpiry, true
	}
	return a, 0, false
}

// GiveUp makes a payment unknown if it still waits for that attempt. A result that comes after all still counts.
func (snd *Sender) GiveUp(a switchkit.AttemptID) {
	if p := switchkit.Load[payment](snd.env, switchkit.HashKey(keyspace.Payments, a.Hash)); p != nil && p.Flight != nil && p.attempt() == a {
		p.Failure, p.Orphaned = errOrphaned, p.Flight
		snd.finish(p, op.PaymentUnknown)
	}
}
