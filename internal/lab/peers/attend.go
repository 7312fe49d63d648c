package peers

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

const (
	// wokenFor is how long a phone that was woken stays once it is idle.
	wokenFor = 5 * time.Second
	// memberLead is how long before its wave a member connects, or before its request if it is to sleep.
	memberLead = 10 * time.Second
)

// summons is what wake events have asked of a phone. The peer's mutex guards it.
type summons struct {
	// delays draws wake_s.
	delays *rand.Rand
	// coming has the time at which each event will reach the phone.
	coming []time.Duration
	// until is how long those that have reached it keep it running.
	until time.Duration
}

// wake passes the hub's events on. They are lost on a phone that the schedule wakes.
func (p *process) wake(_ context.Context, whom []ln.NodeID) (proc.None, error) {
	for _, id := range whom {
		peer := p.pocketed[id]
		if peer == nil {
			continue
		}
		peer.locked(func() {
			s, now := &peer.summons, peer.now()
			if s.delays == nil {
				s.delays = p.plan.WakeStream(peer.number)
			}
			s.coming = append(s.coming, now+p.plan.Phones.DrawWake(s.delays))
		})
		peer.poke()
	}
	return proc.None{}, nil
}

// poke makes attend look again.
func (p *peer) poke() { p.poked.Ring() }

// outlook is whether a peer has a reason to be online.
type outlook struct {
	now time.Duration
	// called is a period online or the end of the run, and splicing a request that needs the phone.
	called, splicing bool
	// inUse is a period online, before the end of the run.
	inUse bool
	// It connects if it is woken too. Once online it also stays while it is busy.
	woken, busy    bool
	gone, vanished bool
	// suspends says that its last period online ended by suspension, at stopped. It then leaves in the same way.
	suspends bool
	// asleep says that it has made a request to sleep on.
	asleep bool
	// opened is when its user last opened the app for a splice.
	stopped, opened time.Duration
	// until is when any of that may next change by itself.
	until time.Duration
}

// reached reports whether t has come, and otherwise looks again then.
func (o *outlook) reached(t time.Duration) bool {
	if t > o.now {
		o.until = min(o.until, t)
	}
	return t <= o.now
}

func (o *outlook) wanted() bool { return o.called || o.splicing || o.busy }

// look weighs the peer's reasons to be online. wasWoken says that it last connected for a payment.
func (p *peer) look(wasWoken bool) outlook {
	p.mu.Lock()
	defer p.mu.Unlock()
	o := outlook{now: p.now(), until: workload.Forever}
	o.gone, o.vanished = !o.reached(p.gone), p.vanished
	o.called = o.reached(p.plan.Duration)
	for _, s := range p.Sessions {
		if o.reached(s.Start) {
			o.called, o.suspends, o.stopped = !o.reached(s.End) || o.called, s.Suspends, s.End
		}
	}
	o.inUse = o.called && o.now < p.plan.Duration
	for _, m := range p.members {
		for _, at := range []time.Duration{m.connectAt(), m.plan.AskAt} {
			if o.reached(at) {
				o.opened = max(o.opened, at)
			}
		}
		o.splicing = !m.finished() && !m.lodged && o.reached(m.connectAt()) || o.splicing
		o.asleep = m.lodged || o.asleep
	}
	o.suspends = o.suspends && !o.called && !o.asleep
	p.heed(&o)
	if o.called {
		return o
	}
	for _, pay := range p.due {
		if o.reached(pay.At) && !o.reached(pay.Deadline()) {
			o.busy = true
			o.woken = !o.suspends && !o.asleep && o.reached(pay.At+pay.Wake) || o.woken
		}
	}
	// A peer that returns from a stall or an absence stays long enough to be seen converging.
	away := max(p.stalled, p.gone)
	o.busy = o.busy || away > 0 && !o.reached(away+wokenFor) || wasWoken && !o.reached(p.lastBusy+wokenFor)
	return o
}

// heed takes the wake events that have reached the phone. It needs mu.
func (p *peer) heed(o *outlook) {
	s := &p.summons
	s.coming = slices.DeleteFunc(s.coming, func(at time.Duration) bool {
		if o.reached(at) {
			s.until = max(s.until, at+wokenFor)
		}
		return o.reached(at)
	})
	if !o.suspends && !o.asleep {
		s.until = 0
	}
	o.woken = !o.reached(s.until)
	o.busy = o.woken
}

// presence is where attend has left the peer.
type presence struct {
	// away is nil while the phone is up.
	away     *record.Sleep
	wasWoken bool
	// stopped is the last of the schedule's suspensions that has been played.
	stopped time.Duration
}

// attend connects, disconnects, suspends and resumes the peer. It alone does, so those are in order.
// It ends when the node stops.
func (p *peer) attend() {
	at := &p.at
	dialling, foreground, timer := at.away == nil, false, time.NewTimer(0)
	defer p.resume()
	for {
		o := p.move(at)
		if at.away == nil || !at.away.Suspended {
			if o.vanished {
				p.locked(func() { p.vanished = false })
				p.must("restart", p.restart)
				foreground = false
			}
			if want := p.getsNotice() && o.inUse; want != foreground {
				foreground = want
				p.must("set foreground", func() error { return p.node().SetForeground(p.ctx, &op.SetForeground{Foreground: want}) })
			}
			if want := at.away == nil && !o.gone; want != dialling {
				dialling = want
				p.must("connect or disconnect", func() error { return p.setDialling(want) })
			}
		}
		if at.away != nil {
			stopped := p.powerDown()
			if stopped {
				return
			}
		}
		timer.Reset(o.until - p.clock().Now())
		select {
		case <-timer.C:
		case <-p.poked:
		case <-p.ctx.Done():
			return
		}
	}
}

// move has the phone come or go, if it is time to.
func (p *peer) move(at *presence) outlook {
	o := p.look(at.wasWoken)
	leave := func(sleep record.Sleep) {
		sleep.Peer, sleep.Start = p.number, o.now
		at.away = &sleep
		if sleep.Suspended {
			p.suspend()
		}
	}
	switch {
	case o.suspends && at.stopped != o.stopped:
		// A period online can be too short to have been seen.
		at.stopped = o.stopped
		if at.away != nil {
			p.come(o.now)
		}
		leave(record.Sleep{Suspended: true, Abrupt: true})
		o.until = o.now
	case at.away == nil:
		if o.wanted() {
			break
		}
		if !p.atRest(o.asleep) {
			o.until = min(o.until, p.clock().Now()+recheck)
			break
		}
		o = p.look(at.wasWoken)
		if !o.wanted() {
			leave(record.Sleep{Suspended: o.suspends})
		}
	case o.called || o.woken || o.splicing && (!at.away.Suspended || o.opened >= o.stopped):
		at.wasWoken = !o.called && !o.splicing
		p.come(o.now)
		p.resume()
	}
	return o
}

// come ends the phone's sleep.
func (p *peer) come(now time.Duration) {
	sleep := *p.at.away
	p.at.away, sleep.End = nil, now
	p.note(func() { p.log.Sleeps = append(p.log.Sleeps, sleep) })
}

// getsNotice reports whether the peer is always told before it stops, and so may say when it is in the foreground.
func (p *peer) getsNotice() bool {
	return !p.noForeground && p.router == nil && (!p.Phone || p.plan.Phones.SuspendShare == 0)
}

func (p *peer) setDialling(on bool) error {
	if on {
		return p.node().Connect(p.ctx, &op.Connect{Peer: p.hub.ID, Addrs: p.hub.Addrs})
	}
	return p.node().Disconnect(p.ctx, &op.Disconnect{Peer: p.hub.ID})
}

// atRest reports whether the peer's last payment has left both commitments. Only a phone that sleeps on
// its splice leaves with a candidate open, and not while a round needs it.
func (p *peer) atRest(asleep bool) bool {
	channels, err := p.node().ListChannels(p.ctx, &op.ListChannels{Peer: p.hub.ID, Live: true})
	return err == nil && !slices.ContainsFunc(channels, func(c op.Channel) bool {
		return c.HTLCs > 0 || !c.Settled || c.Needed || !asleep && len(c.Candidates) > 0
	})
}
