package htlcswitch

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/payer"
)

const (
	// maxHints bounds the routes that one request can have us try.
	maxHints = 64
	// maxWaiting bounds the calls that wait for one payment. Most of them have been given up.
	maxWaiting = 16
)

// payment is the stored form of one of our own. It has at most one HTLC in flight, unless the Payer has taken over.
type payment struct {
	Key         string
	Hash        ln.Hash
	Payee       ln.NodeID
	Amount, Fee ln.Msat
	Status      op.PaymentStatus
	Preimage    ln.Preimage
	// Failure is, while the payment is pending, the most useful one of this round so far.
	Failure *op.Error
	// Rounds counts the times that the list of routes was begun.
	Rounds         uint32
	Created, Ended time.Time
	// Flight is nil unless the payment is pending.
	Flight *flight
	// Orphaned is the flight whose result was long overdue. It counts only while the payment is unknown.
	Orphaned *flight
	// Parts is as in op.Payment.
	Parts int
}

// flight is what it takes to read a failure and go on to the next route.
type flight struct {
	Request     *op.Pay
	Route       uint32
	Secrets     []onion.Secret
	FinalExpiry uint32
}

func (p *payment) attempt() attemptID {
	return attemptID{Hash: p.Hash, Round: p.Rounds, Route: p.Flight.Route}
}

// view is the payment as it is looked up, listed and announced.
func (p *payment) view() *op.Payment {
	v := p.answer()
	if p.onlyThisTryFailed() {
		v.Status, v.Failure = op.PaymentUnknown, errMayPredate(p.Failure)
	}
	return v
}

// answer is the payment as the call that has tried it hears of it.
func (p *payment) answer() *op.Payment {
	v := &op.Payment{
		Key: p.Key, Hash: p.Hash, Payee: p.Payee, Amount: p.Amount, Fee: p.Fee, Status: p.Status,
		Preimage: p.Preimage, Attempts: int(p.Rounds), Created: p.Created, Ended: p.Ended, Parts: p.Parts,
	}
	if p.Status != op.PaymentPending {
		v.Failure = p.Failure
	}
	if p.onlyThisTryFailed() {
		v.Failure = new(*p.Failure)
		v.Failure.Field = ""
		v.Failure.Message += "; if the request is older than the node's restore, its lost state may have paid it"
	}
	return v
}

// final reports whether the request's key may begin no further attempt.
func (p *payment) final() bool {
	return p.Status == op.PaymentSucceeded || p.Status == op.PaymentUnknown || p.Status == op.PaymentFailed && !p.Failure.Code.Retryable()
}

func (sw *Switch) getPayment(hash ln.Hash) any {
	if p := sw.payment(hashKey(keyspace.Payments, hash)); p != nil {
		return sw.cfg.Refusals.WithToken(p.view())
	}
	if err := sw.prunedPayment(hash); err != nil {
		return err
	}
	return sw.missing("payment_hash", "no payment has this hash")
}

func checkPay(pay *op.Pay) *op.Error {
	switch {
	case pay.Amount <= 0 || pay.Amount > ln.MaxMoney.Msat():
		return op.BadField("amount_msat", "must be between 1 msat and 21 million bitcoin")
	case pay.FeeLimit < 0:
		return op.BadField("fee_limit_msat", "must not be negative")
	case len(pay.Hints) > maxHints:
		return op.BadField("hints", "there are %d, and the limit is %d", len(pay.Hints), maxHints)
	case pay.Keysend != nil && pay.Keysend.Hash() != pay.Hash:
		return op.BadField("preimage", "does not match the payment hash")
	}
	return nil
}

func (sw *Switch) pay(c *group.Call, pay *op.Pay) {
	err := cmp.Or(checkPay(pay), sw.prunedPayment(pay.Hash))
	if err == nil && sw.mayHavePaid(pay) {
		err = errForgotten
	}
	if err == nil && pay.Bind != nil {
		err = sw.bind(pay.Bind)
	}
	if err != nil {
		c.Reply(err)
		return
	}
	p, rival := sw.paymentFor(pay)
	switch {
	case p.Payee != pay.Payee || p.Amount != pay.Amount: // A call with an expired invoice comes with no binding.
		c.Reply(keyReused())
	case p.final():
		c.Reply(p.view())
	case p.Status == op.PaymentPending:
		sw.await(p, c)
	case rival != nil && rival.Status == op.PaymentSucceeded:
		c.Reply(op.Errorf(op.Conflict, "payment %v was already made under another idempotency key", pay.Hash))
	case rival.blocksHash():
		c.Reply(op.Errorf(op.Conflict, "payment %v is already in flight under another idempotency key", pay.Hash))
	case sw.sentByLostState(p, rival):
		sw.await(p, c)
		sw.endUnknown(p, rival, errMayBeSent)
	default:
		if rival != nil {
			sw.setAside(rival)
		}
		sw.await(p, c)
		request := *pay
		request.Key, request.Bind = "", nil
		if !sw.mayPredate(pay.Issued, p.Created, op.Rejected) && !sw.mayRetryLostKey(pay, p.Created) {
			request.Issued = 0
		}
		p.Status, p.Failure, p.Ended, p.Flight = op.PaymentPending, nil, time.Time{}, &flight{Request: &request}
		p.Rounds++
		sw.tryRoutes(p, sw.routes(pay))
		if p.Status == op.PaymentPending {
			sw.announce(p.view())
		}
	}
}

// paymentFor returns the payment that a request repeats, or a new one that has no Status yet. The
// rival is the hash's latest payment, if that is another key's.
func (sw *Switch) paymentFor(pay *op.Pay) (p, rival *payment) {
	rival = sw.payment(hashKey(keyspace.Payments, pay.Hash))
	if rival != nil && rival.Key == pay.Key {
		return rival, nil
	}
	if rival != nil || sw.hasPruned {
		if p = sw.payment(earlierPaymentKey(pay.Hash, pay.Key)); p != nil {
			return p, rival
		}
	}
	return &payment{Key: pay.Key, Hash: pay.Hash, Payee: pay.Payee, Amount: pay.Amount, Created: sw.env.Now()}, rival
}

// setAside keeps a key's failure and its count of attempts while another key has the hash.
func (sw *Switch) setAside(p *payment) {
	sw.env.Put(earlierPaymentKey(p.Hash, p.Key), codec.Marshal(p))
}

func (sw *Switch) await(p *payment, c *group.Call) {
	calls := append(sw.waiting[p.Hash], c)
	if len(calls) > maxWaiting {
		calls[0].Reply(p.view())
		calls = calls[1:]
	}
	sw.waiting[p.Hash] = calls
}

// tryRoutes goes on from the current route until an HTLC is on its way or the payment has failed.
func (sw *Switch) tryRoutes(p *payment, routes []hinted) {
	for f := p.Flight; int(f.Route) < len(routes); {
		if err := sw.barred(routes[f.Route].Route, sw.age(p)); err != nil {
			p.refused(routes, err)
		} else if offer, err := sw.prepare(p, routes[f.Route]); err != nil {
			p.skip(err)
		} else if err = sw.offer(offer); err != nil {
			p.refused(routes, err)
		} else {
			sw.env.Put(hashKey(keyspace.Payments, p.Hash), codec.Marshal(p))
			return
		}
	}
	if len(routes) > 0 {
		order, failure := sw.orderFor(p.Flight.Request, p.Failure, sw.age(p))
		if order != nil {
			p.Fee, p.Flight.Secrets, p.Flight.FinalExpiry = order.Fee(), nil, order.To.Expiry
			sw.env.Put(hashKey(keyspace.Payments, p.Hash), codec.Marshal(p))
			sw.payer.Pay(order)
			return
		}
		p.Failure = failure
	}
	p.Failure = reported(p.Failure)
	sw.finish(p, op.PaymentFailed)
}

// age is what an overloaded hub orders retries by. It is zero in the first round.
func (sw *Switch) age(p *payment) time.Duration {
	if p.Rounds <= 1 {
		return 0
	}
	return max(sw.env.Now().Sub(p.Created), 0)
}

// barred asks a route's first channel, if that is on this shard.
func (sw *Switch) barred(rt payer.Route, age time.Duration) *op.Error {
	peer := rt.Node(0)
	if to, named := sw.shardOfChannel(rt.Channel, peer); named && to == sw.env.Self() {
		return sw.channels.Bars(rt.Channel, peer, age)
	}
	return nil
}

func (sw *Switch) prepare(p *payment, rt hinted) (*htlc.Offer, *op.Error) {
	if err := sw.unable(); err != nil {
		return nil, err
	}
	fee, err := rt.fee(p.Flight.Request)
	if err != nil {
		return nil, err
	}
	to := recipient(p.Flight.Request, sw.channels.Height())
	offer, secrets, err := rt.Offer(sw.env, &to, p.Amount)
	if err != nil {
		return nil, err
	}
	p.Fee, p.Flight.Secrets, p.Flight.FinalExpiry = fee, secrets, to.Expiry
	offer.Origin, offer.Age = p.attempt().origin(), sw.age(p)
	return offer, nil
}

// explain reads the failure of a payment's current attempt.
func (p *payment) explain(rt hinted, o htlc.Outcome) payer.Setback {
	return rt.Explain(&payer.Recipient{Expiry: p.Flight.FinalExpiry, FinalDelta: finalDelta(p.Flight.Request), Keysend: p.Flight.Request.Keysend}, p.Flight.Secrets, o)
}

func (p *payment) skip(err *op.Error) {
	p.Failure = payer.MoreUseful(p.Failure, err)
	p.Flight.Route++
}

// refused skips a route that our own channel would not take. Unless the amount was at fault, the
// routes after it that begin the same way would fare no better.
func (p *payment) refused(routes []hinted, err *op.Error) {
	f := p.Flight
	if err.Code == op.Unsupported && f.Request.ShortOnion {
		// The same route is tried again, with a short onion for a local one, or else with a full one.
		f.Request.ShortOnion, f.Request.LocalOnion = f.Request.LocalOnion, false
		return
	}
	tried := routes[f.Route]
	p.skip(err)
	for err.Code != op.InsufficientFunds && err.Code != op.Invalid && int(f.Route) < len(routes) &&
		routes[f.Route].Channel == tried.Channel && routes[f.Route].Node(0) == tried.Node(0) {
		f.Route++
	}
}

func (sw *Switch) attemptEnded(a attemptID, o htlc.Outcome) {
	p := load[payment](sw.env, hashKey(keyspace.Payments, a.Hash))
	if p != nil && o.Preimage != nil && p.Status != op.PaymentSucceeded {
		// Whatever else is believed about the payment, a preimage means that the money has gone.
		p.Preimage, p.Failure = *o.Preimage, nil
		sw.finish(p, op.PaymentSucceeded)
		return
	}
	if p != nil && o.OnChain && (p.Status == op.PaymentUnknown || p.Flight != nil && p.attempt() == a) {
		status := op.PaymentFailed
		p.Failure = o.Local
		if o.Local.Code == op.OutcomeUnknown {
			status = op.PaymentUnknown
		}
		sw.finish(p, status)
		return
	}
	if p != nil && sw.orphanFailed(*p, a, o) {
		return
	}
	if p == nil || p.Flight == nil || p.attempt() != a {
		sw.cfg.Log.Error("an HTLC ended that no payment was waiting for", "hash", a.Hash)
		return
	}
	routes := sw.routes(p.Flight.Request)
	if o.Local != nil {
		p.refused(routes, o.Local)
	} else if s := p.explain(routes[a.Route], o); s.Err.Code == op.OutcomeUnknown {
		p.Failure = s.Err
		sw.finish(p, op.PaymentUnknown)
		return
	} else if s.Final {
		p.Failure, routes = s.Err, nil
	} else if hints := routes[a.Route].corrected(p.Flight.Request.Hints, s); hints != nil {
		p.Flight.Request.Hints, p.Flight.Route = hints, a.Route+1
		routes = sw.routes(p.Flight.Request)
	} else {
		if s.Err.Code == op.PeerOffline && sw.payer.Searches() {
			p.Flight.Request.Hints = routes[a.Route].ruledOut(p.Flight.Request.Hints, s.Hop)
			routes = sw.routes(p.Flight.Request)
		}
		p.skip(s.Err)
	}
	sw.tryRoutes(p, routes)
}

func (sw *Switch) finish(p *payment, status op.PaymentStatus) {
	if status == op.PaymentFailed {
		request := &op.Pay{}
		if p.Flight != nil {
			request = p.Flight.Request
		}
		p.Fee = 0
		if doubt := sw.doubtFailure(p, request, p.Failure); doubt != nil {
			if p.Failure = doubt; !doubt.Code.Retryable() {
				status = op.PaymentUnknown
			}
		}
	}
	p.Status, p.Ended, p.Flight = status, sw.env.Now(), nil
	if status == op.PaymentSucceeded {
		sw.clearer.received += p.Amount + p.Fee
	}
	if status == op.PaymentFailed && len(sw.waiting[p.Hash]) == 0 {
		sw.cfg.Refusals.Failed(p.Hash, p.Failure)
	}
	sw.env.Put(hashKey(keyspace.Payments, p.Hash), codec.Marshal(p))
	view := p.answer()
	for _, c := range sw.waiting[p.Hash] {
		c.Reply(view)
	}
	delete(sw.waiting, p.Hash)
	if p.onlyThisTryFailed() {
		view = p.view()
	}
	sw.announce(sw.cfg.Refusals.WithToken(view))
}
