package shard

import (
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/lnwire"
)

// Some messages cost us far more than their sender, and can be sent again without end. A peer pays for those in
// time: once it owes more than paceCredit, nothing that it sends is read until it does not.
const (
	paceCredit = time.Second
	// repeatPrice is for each signature that a channel_reestablish may have us make again.
	repeatPrice = 100 * time.Microsecond
	// openPrice is for the keys of a channel that we accept.
	openPrice = time.Millisecond
	// refusalPrice is for an HTLC that overload has had us fail. A peer that runs out of credit by those rests for floodRest.
	refusalPrice, floodRest = 20 * time.Millisecond, 500 * time.Millisecond
	// mostDebt is more than any one message costs. A later time comes from a clock that has gone back.
	mostDebt = 2 * time.Second
)

// pace is the time until which a peer's messages wait.
type pace struct{ until time.Time }

func (p *pace) charge(now time.Time, price time.Duration) {
	if least := now.Add(-paceCredit); p.until.Before(least) || p.until.Sub(now) > mostDebt {
		p.until = least
	}
	p.until = p.until.Add(price)
}

func (p *pace) chargeRefusal(now time.Time) {
	if p.owes(now) {
		return
	}
	p.charge(now, refusalPrice)
	if p.owes(now) {
		p.until = now.Add(floodRest)
	}
}

func (p *pace) owes(now time.Time) bool { return p.until.After(now) && p.until.Sub(now) <= mostDebt }

// affords reports whether this Step reads a peer's next message, and charges for it if so.
func (s *shard) affords(r *remote, message lnwire.Message) bool {
	if r.pace.owes(s.shared.Now) || r.payer.waiting != nil {
		return false
	}
	m, ok := message.(lnwire.ChannelMessage)
	if !ok {
		return true
	}
	e := r.find(m.Channel())
	if e == nil {
		return true
	}
	work := e.Work(m)
	if !s.intake.strain.Admits(work) {
		return false
	}
	if m.Type() == lnwire.TypeChannelReestablish || m.Type() == lnwire.TypePaidHTLCs {
		r.pace.charge(s.shared.Now, time.Duration(work)*repeatPrice)
	}
	if add := newHTLC(message); add != nil {
		return s.admitter.arrive(r, paymentKey{e.Alias, add.HTLC})
	}
	return true
}

// The lines that peers can cause in a shard's log: so many at once, and then one in each interval.
const (
	linesOfAPeer, linesOfAll = 10, 50
	peerLineEvery, lineEvery = 10 * time.Second, time.Second
)

// complaints paces those lines.
type complaints struct {
	all *rate.Limiter
	// omitted counts those left out since the last.
	omitted int
}

func newComplaints() complaints {
	return complaints{all: rate.NewLimiter(rate.Every(lineEvery), linesOfAll)}
}

// complain logs something that a peer can cause at will.
func (s *host) complain(r *remote, text string, args ...any) {
	c, now := &s.complaints, s.shared.Now
	if r.lines == nil {
		r.lines = rate.NewLimiter(rate.Every(peerLineEvery), linesOfAPeer)
	}
	if !r.lines.AllowN(now, 1) || !c.all.AllowN(now, 1) {
		c.omitted++
		return
	}
	args = append([]any{"peer", r.id}, args...)
	if c.omitted > 0 {
		args, c.omitted = append(args, "lines_omitted", c.omitted), 0
	}
	s.Log.Warn(text, args...)
}
