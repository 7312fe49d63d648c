package payer

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/route"
)

// A payment that has no route for the moment, as while a routing peer reconnects after a failover, backs off.
// The waits double, and add up to 16 s.
const (
	firstBackoff = 250 * time.Millisecond
	maxBackoffs  = 6
)

// ErrNoWay fails a payment that has nowhere to begin.
var ErrNoWay = op.Errorf(op.NoRoute, "no open channel leads to the payee or to the start of one of its route hints")

var errGaveUp = op.Errorf(op.Unavailable, "no route has carried the payment within the limits on time and tries")

// attempts is what only the present leader knows of a payment.
type attempts struct {
	// search is the one that is running, or whose answer waits to be used.
	search *Search
	// dearer has the routes that the last search found beyond a relay's limits. Their price is named only if one more
	// search within the limits fails, since a routing peer may have come back meanwhile.
	dearer []route.Path
	// hindered has the refusals by our own channels that may soon pass. A backoff forgets them.
	hindered []route.Result
	// obstacles are the other failures that will pass.
	obstacles []obstacle
	// waited says that a part has failed after a wait.
	waited   bool
	backoffs int
	// recalled counts the parts that the payee has given back to be sent again.
	recalled int
	// hintsTried counts those that a trampoline has been given in vain.
	hintsTried int
	// declined has the last price that each trampoline has found too low.
	declined prices
	// refusedByPayee tells the payee's own refusal from that of a channel.
	refusedByPayee bool
	// resumeAt is zero unless the payment is backing off.
	resumeAt time.Time
}

// leg is a part that has been planned.
type leg struct {
	route    Route
	amount   ln.Msat
	searched bool
	// The rest is set by wrap. It has an offer or a refusal.
	offer   *htlc.Outgoing
	secrets []onion.Secret
	seed    OnionSeed
	refusal *op.Error
}

// wrap builds the onions of a payment's legs. It changes nothing else, so those that are never sent can be dropped.
func (py *Payer) wrap(p *payment, legs []leg) []leg {
	py.env.Curve().Each(len(legs), func(i int) {
		l := &legs[i]
		l.offer, l.secrets, l.seed, l.refusal = l.route.Seeded(py.env, &p.To, l.amount)
	})
	return legs
}

// advance takes the next step toward delivering what no part does yet.
func (py *Payer) advance(p *payment) {
	due, _ := p.left()
	if due == 0 || !p.resumeAt.IsZero() || p.search != nil && !p.search.answered {
		return
	}
	if p.isRefund() {
		py.advanceRefund(p)
		return
	}
	answer := p.search
	p.search = nil
	switch unable := py.host.Unable(); {
	case p.Relay != nil && !py.host.MayRelay(p.ID.Channel, p.ID.HTLC):
		py.stop(p, op.Errorf(op.Unavailable, "the payer's channel is closing"))
	case p.Failures >= maxFailures || !py.env.Now().Before(p.Until):
		py.keepPrices(p)
		py.stop(p, errGaveUp)
	case unable != nil:
		py.backOff(p, unable)
	case answer != nil:
		py.useSearch(p, answer)
	case py.Searches() && !p.fitsOutlets():
		py.find(p, py.query(p), false)
	default:
		py.sendNearby(p, ErrNoWay, false)
	}
}

// fitsOutlets reports whether channels that are known to have the room can carry all that is due.
func (p *payment) fitsOutlets() bool {
	if len(p.Nearby.Outlets) == 0 {
		return false
	}
	legs, refusal := p.planNearby()
	return legs != nil && refusal == nil
}

func (p *payment) planNearby() ([]leg, *op.Error) {
	due, budget := p.left()
	return p.usable().plan(due, budget-due, p.maxParts(), p.Parts)
}

// sendNearby uses the routes that need no graph. why says what became of the search for others, and
// mayReprice that a relay's payer could be asked to pay for a dearer one.
func (py *Payer) sendNearby(p *payment, why *op.Error, mayReprice bool) {
	legs, refusal := p.planNearby()
	switch {
	case refusal == nil && legs != nil:
		py.send(p, py.wrap(p, legs))
	case len(p.hindered) > 0:
		py.backOff(p, why)
	case p.has(open) && p.backoffs < maxBackoffs: // One of those may yet fail, and leave room for another split.
		py.backOff(p, why)
	case legs == nil && p.lastBid():
		py.queue(p)
	case refusal != nil && !py.Searches():
		py.stop(p, refusal)
	case mayReprice:
		py.find(p, widened(py.query(p)), true)
	default:
		py.backOffOrStop(p, why)
	}
}

func (py *Payer) backOffOrStop(p *payment, why *op.Error) {
	if why.Code.Retryable() {
		py.backOff(p, why)
	} else {
		py.stop(p, why)
	}
}

// maxParts is how many more may be open at once.
func (p *payment) maxParts() int {
	if !p.To.MultiPart {
		return 1
	}
	return max(1, route.MaxParts-len(p.Parts))
}

// send stores the parts in the record that has their offers. After a refusal the rest is planned again.
func (py *Payer) send(p *payment, legs []leg) {
	for _, l := range legs {
		sent := py.sendPart(p, l)
		if !sent {
			break
		}
	}
	py.save(p)
	py.queue(p)
}

func (py *Payer) sendPart(p *payment, l leg) (sent bool) {
	pt := &part{Delivered: l.amount, Route: l.route, Searched: l.searched, Seed: l.seed, began: py.env.Now()}
	offer, secrets, refusal := l.offer, l.secrets, l.refusal
	if refusal == nil && !py.isFirstPeer(p, offer.Peer) {
		refusal = op.Errorf(op.NoRoute, "node %v is not a routing peer", offer.Peer)
	}
	if refusal == nil {
		pt.Sent, pt.Expiry, pt.Secrets = offer.Amount, offer.Expiry, secrets
		refusal = p.admit(pt, py.margin(p))
	}
	if refusal != nil {
		py.avoid(p, pt, Setback{Err: refusal, kind: route.Unreadable})
		return false
	}
	offer.Origin = htlc.Part{Of: p.ID, Number: pt.Number, Amount: offer.Amount, Expiry: offer.Expiry, Horizon: p.Horizon}.Origin()
	offer.Age = p.Age
	refusal = py.host.AddHTLC(offer)
	if refusal != nil {
		py.partFailed(p, pt, htlc.Outcome{Local: refusal})
	}
	return refusal == nil
}

// margin is the blocks that a part must leave before the payment's Horizon.
func (py *Payer) margin(p *payment) uint32 {
	if p.Relay == nil {
		return 0
	}
	return uint32(py.host.ExpiryDelta())
}

// stop lets no more parts start. Those that are open go on.
func (py *Payer) stop(p *payment, why *op.Error) {
	if !p.Stopped {
		p.Stopped, p.Failure = true, MoreUseful(p.Failure, why)
	}
	py.save(p)
	py.queue(p)
}

func (py *Payer) backOff(p *payment, why *op.Error) {
	if p.backoffs == maxBackoffs {
		py.stop(p, why)
		return
	}
	p.resumeAt = py.env.Now().Add(firstBackoff << p.backoffs)
	p.backoffs++
	py.waiting = append(py.waiting, p)
}

func (py *Payer) endBackoffs() {
	now := py.env.Now()
	py.waiting = slices.DeleteFunc(py.waiting, func(p *payment) bool {
		if left := p.resumeAt.Sub(now); left > 0 && left < tryFor { // unless the clock has gone back
			return false
		}
		p.resumeAt, p.hindered = time.Time{}, nil
		if p.has(open) {
			p.obstacles = nil
		}
		py.queue(p)
		return true
	})
}
