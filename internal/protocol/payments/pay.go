package payments

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/recovery/restore"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

const (
	// MaxHints bounds the routes that one request can have us try.
	MaxHints = 64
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
	// Parts, Undelivered and Refunded are as in op.Payment.
	Parts                 int
	Undelivered, Refunded ln.Msat
}

// flight is what it takes to build the onion again, to read a failure, and to go on to the next route.
type flight struct {
	Request     *op.Pay
	Route       uint32
	Secrets     []onion.Secret
	FinalExpiry uint32
	Seed        payer.OnionSeed
}

func (p *payment) attempt() switchkit.AttemptID {
	return switchkit.AttemptID{Hash: p.Hash, Round: p.Rounds, Route: p.Flight.Route}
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
		Preimage: p.Preimage, Attempts: int(p.Rounds), Created: p.Created, Ended: p.Ended, Parts: p.Parts, Undelivered: p.Undelivered, Refunded: p.Refunded,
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

func (snd *Sender) getPayment(hash ln.Hash) any {
	if p := snd.payment(switchkit.HashKey(keyspace.Payments, hash)); p != nil {
		return snd.cfg.Refusals.WithToken(snd.shown(p.view()))
	}
	if err := snd.prunedPayment(hash); err != nil {
		return err
	}
	return snd.restore.Missing("payment_hash", "no payment has this hash")
}

func checkPay(pay *op.Pay) *op.Error {
	switch {
	case pay.Amount <= 0 || pay.Amount > ln.MaxMoney.Msat():
		return op.BadField("amount_msat", "must be between 1 msat and 21 million bitcoin")
	case pay.FeeLimit < 0:
		return op.BadField("fee_limit_msat", "must not be negative")
	case len(pay.Hints) > MaxHints:
		return op.BadField("hints", "there are %d, and the limit is %d", len(pay.Hints), MaxHints)
	case pay.Keysend != nil && pay.Keysend.Hash() != pay.Hash:
		return op.BadField("preimage", "does not match the payment hash")
	}
	return nil
}

func (snd *Sender) pay(c *group.Call, pay *op.Pay) {
	err := cmp.Or(checkPay(pay), snd.prunedPayment(pay.Hash))
	if err == nil && snd.mayHavePaid(pay) {
		err = restore.ErrForgotten
	}
	if err == nil && pay.Bind != nil {
		err = snd.bind(pay.Bind)
	}
	if err != nil {
		c.Reply(err)
		return
	}
	p, rival := snd.paymentFor(pay)
	switch {
	case p.Payee != pay.Payee || p.Amount != pay.Amount: // A call with an expired invoice comes with no binding.
		c.Reply(keyReused())
	case p.final():
		c.Reply(p.view())
	case p.Status == op.PaymentPending:
		snd.await(p, c)
	case rival != nil && rival.Status == op.PaymentSucceeded:
		c.Reply(op.Errorf(op.Conflict, "payment %v was already made under another idempotency key", pay.Hash))
	case rival.blocksHash():
		c.Reply(op.Errorf(op.Conflict, "payment %v is already in flight under another idempotency key", pay.Hash))
	case snd.sentByLostState(p, rival):
		snd.await(p, c)
		snd.endUnknown(p, rival, errMayBeSent)
	default:
		if rival != nil {
			snd.setAside(rival)
		}
		snd.await(p, c)
		request := *pay
		request.Key, request.Bind, request.Note = "", nil, nil
		snd.shard.Feed.Annotate(pay)
		if !snd.restore.MayPredate(pay, p.Created, op.Rejected) && !snd.restore.MayRetryLostKey(pay, p.Created) {
			request.Issued = 0
		}
		p.Status, p.Failure, p.Ended, p.Flight = op.PaymentPending, nil, time.Time{}, &flight{Request: &request}
		p.Rounds++
		routes := snd.routes(pay)
		if len(pay.Paths) > 0 { // Only the Payer knows how to use them.
			p.Flight.Route = uint32(len(routes))
		}
		snd.tryRoutes(p, routes)
		if p.Status == op.PaymentPending {
			snd.shard.Announce(p.view())
		}
	}
}

// paymentFor returns the payment that a request repeats, or a new one that has no Status yet. The
// rival is the hash's latest payment, if that is another key's.
func (snd *Sender) paymentFor(pay *op.Pay) (p, rival *payment) {
	rival = snd.payment(switchkit.HashKey(keyspace.Payments, pay.Hash))
	if rival != nil && rival.Key == pay.Key {
		return rival, nil
	}
	if rival != nil || snd.shard.HasPruned() {
		if p = snd.payment(earlierPaymentKey(pay.Hash, pay.Key)); p != nil {
			return p, rival
		}
	}
	return &payment{Key: pay.Key, Hash: pay.Hash, Payee: pay.Payee, Amount: pay.Amount, Created: snd.shard.Date()}, rival
}

// setAside keeps a key's failure and its count of attempts while another key has the hash.
func (snd *Sender) setAside(p *payment) {
	snd.env.Put(earlierPaymentKey(p.Hash, p.Key), codec.Marshal(p))
}

func (snd *Sender) await(p *payment, c *group.Call) {
	calls := append(snd.waiting[p.Hash], c)
	if len(calls) > maxWaiting {
		calls[0].Reply(p.view())
		calls = calls[1:]
	}
	snd.waiting[p.Hash] = calls
}

func (snd *Sender) answerWaiting(hash ln.Hash, view *op.Payment) {
	for _, c := range snd.waiting[hash] {
		c.Reply(view)
	}
	delete(snd.waiting, hash)
}

// tryRoutes goes on from the current route until an HTLC is on its way or the payment has failed.
func (snd *Sender) tryRoutes(p *payment, routes []hinted) {
	for f := p.Flight; int(f.Route) < len(routes); {
		if err := snd.Barred(routes[f.Route].Route, snd.age(p)); err != nil {
			p.refused(routes, err)
		} else if offer, err := snd.prepare(p, routes[f.Route]); err != nil {
			p.skip(err)
		} else if err = snd.cfg.Offer(offer); err != nil {
			p.refused(routes, err)
		} else {
			snd.env.Put(switchkit.HashKey(keyspace.Payments, p.Hash), codec.Marshal(p))
			return
		}
	}
	if len(routes) > 0 {
		order, failure := snd.orderFor(p.Flight.Request, p.Failure, snd.age(p))
		if order != nil {
			p.Fee, p.Flight.Secrets, p.Flight.FinalExpiry = order.Fee(), nil, order.To.Expiry
			snd.env.Put(switchkit.HashKey(keyspace.Payments, p.Hash), codec.Marshal(p))
			snd.cfg.Payer.Pay(order)
			return
		}
		p.Failure = failure
	}
	p.Failure = reported(p.Failure)
	snd.finish(p, op.PaymentFailed)
}

// age is what an overloaded hub orders retries by. It is zero in the first round.
func (snd *Sender) age(p *payment) time.Duration {
	if p.Rounds <= 1 {
		return 0
	}
	return max(snd.shard.Date().Sub(p.Created), 0)
}

// Barred asks a route's first channel, if that is on this shard.
func (snd *Sender) Barred(rt payer.Route, age time.Duration) *op.Error {
	peer := rt.Node(0)
	if to, named := snd.shard.ShardOfChannel(rt.Channel, peer); named && to == snd.env.Self() {
		return snd.channels.Bars(rt.Channel, peer, age)
	}
	return nil
}

func (snd *Sender) prepare(p *payment, rt hinted) (*htlc.Outgoing, *op.Error) {
	if err := snd.shard.Unable(); err != nil {
		return nil, err
	}
	fee, err := rt.fee(p.Flight.Request)
	if err != nil {
		return nil, err
	}
	to := recipient(p.Flight.Request, snd.shard.Height())
	offer, secrets, seed, err := rt.Seeded(snd.env, &to, p.Amount)
	if err != nil {
		return nil, err
	}
	p.Fee, p.Flight.Secrets, p.Flight.Seed, p.Flight.FinalExpiry = fee, secrets, seed, to.Expiry
	offer.Origin, offer.Age = p.attempt().Origin(), snd.age(p)
	return offer, nil
}

// Onion builds that of a payment's current attempt again, or returns nil.
func (snd *Sender) Onion(a switchkit.AttemptID) []byte {
	p := switchkit.Load[payment](snd.env, switchkit.HashKey(keyspace.Payments, a.Hash))
	if p == nil {
		return nil
	}
	if p.Flight = cmp.Or(p.Flight, p.Orphaned); p.Flight == nil || p.attempt() != a {
		return nil
	}
	f, routes := p.Flight, snd.routes(p.Flight.Request)
	if int(a.Route) >= len(routes) { // The Payer has taken over.
		return nil
	}
	to := recipient(f.Request, 0)
	to.Expiry = f.FinalExpiry
	return routes[a.Route].Rebuild(snd.env, &to, p.Amount, f.Secrets, f.Seed)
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

func (snd *Sender) attemptEnded(a switchkit.AttemptID, o htlc.Outcome) {
	p := switchkit.Load[payment](snd.env, switchkit.HashKey(keyspace.Payments, a.Hash))
	if p != nil && o.Preimage != nil && p.Status != op.PaymentSucceeded {
		// Whatever else is believed about the payment, a preimage means that the money has gone.
		p.Preimage, p.Failure = *o.Preimage, nil
		snd.finish(p, op.PaymentSucceeded)
		return
	}
	if p != nil && o.OnChain && (p.Status == op.PaymentUnknown || p.Flight != nil && p.attempt() == a) {
		status := op.PaymentFailed
		p.Failure = o.Local
		if o.Local.Code == op.OutcomeUnknown {
			status = op.PaymentUnknown
		}
		snd.finish(p, status)
		return
	}
	if p != nil && snd.orphanFailed(*p, a, o) {
		return
	}
	if p == nil || p.Flight == nil || p.attempt() != a {
		snd.shard.Log.Error("an HTLC ended that no payment was waiting for", "hash", a.Hash)
		return
	}
	routes := snd.routes(p.Flight.Request)
	if o.Local != nil {
		p.refused(routes, o.Local)
	} else if s := p.explain(routes[a.Route], o); s.Err.Code == op.OutcomeUnknown {
		p.Failure = s.Err
		snd.finish(p, op.PaymentUnknown)
		return
	} else if s.Final {
		p.Failure, routes = s.Err, nil
	} else if hints := routes[a.Route].corrected(p.Flight.Request.Hints, s); hints != nil {
		p.Flight.Request.Hints, p.Flight.Route = hints, a.Route+1
		routes = snd.routes(p.Flight.Request)
	} else {
		if s.Err.Code == op.PeerOffline && snd.cfg.Payer.Searches() {
			p.Flight.Request.Hints = routes[a.Route].ruledOut(p.Flight.Request.Hints, s.Hop)
			routes = snd.routes(p.Flight.Request)
		}
		p.skip(s.Err)
	}
	snd.tryRoutes(p, routes)
}

func (snd *Sender) finish(p *payment, status op.PaymentStatus) {
	if status == op.PaymentFailed {
		request := &op.Pay{}
		if p.Flight != nil {
			request = p.Flight.Request
		}
		p.Fee = 0
		if doubt := snd.doubtFailure(p, request, p.Failure); doubt != nil {
			if p.Failure = doubt; !doubt.Code.Retryable() {
				status = op.PaymentUnknown
			}
		}
	}
	p.Status, p.Ended, p.Flight = status, snd.shard.Date(), nil
	if status == op.PaymentSucceeded {
		snd.shard.Clearer.Paid(p.Amount + p.Fee)
	}
	if status == op.PaymentFailed && len(snd.waiting[p.Hash]) == 0 {
		snd.cfg.Refusals.Failed(p.Hash, p.Failure)
	}
	snd.env.Put(switchkit.HashKey(keyspace.Payments, p.Hash), codec.Marshal(p))
	view := p.answer()
	snd.answerWaiting(p.Hash, view)
	if p.onlyThisTryFailed() {
		view = p.view()
	}
	snd.shard.Announce(snd.cfg.Refusals.WithToken(view))
}
