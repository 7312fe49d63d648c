package sim

import (
	"maps"
	"slices"
	"time"
)

// pingOut is how long the hub takes to find that a peer which has gone quiet answers no ping.
const pingOut = 38 * time.Second

// pocket is a time that a phone spends put away. Its process is suspended, and its sockets stay open.
type pocket struct {
	until time.Duration
	// deaf says that the operator's push messages do not reach it.
	deaf bool
	// asleep is false while a push has its app running, and since is when that last changed.
	asleep bool
	since  time.Duration
	// due holds what would have happened in the process meanwhile.
	due []func()
}

func (n *node) asleep() bool { return n.pocket != nil && n.pocket.asleep }

// suspend puts a phone away, after a request for a splice or in the midst of payments.
func (w *world) suspend() {
	n, deaf := pick(w, w.peers()...), w.oneIn(2)
	putAway := func(*link) { n.putAway(w.longOutage(), deaf) }
	switch e := pick(w, w.endsOf(n)...); {
	case e != nil && w.oneIn(4):
		e.requestSplice()
		w.after(w.upTo(time.Second), func() { putAway(nil) })
	default:
		w.amidPayments(n, putAway)
	}
}

func (n *node) putAway(d time.Duration, deaf bool) {
	if n.pocket != nil || d <= 0 {
		return
	}
	n.say(n, "is PUT AWAY for %v, deaf to pushes: %t", d, deaf)
	n.count("phones put away")
	p := &pocket{until: n.now + d, deaf: deaf}
	n.pocket = p
	n.doze()
	n.after(d, func() {
		if n.pocket == p {
			n.takeOut()
		}
	})
}

func (n *node) doze() {
	p, since := n.pocket, n.now
	n.say(n, "is suspended")
	p.asleep, p.since = true, since
	n.after(n.between(pingOut-8*time.Second, pingOut), func() {
		if l := n.machines[0].life; l != nil && p.asleep && p.since == since {
			l.pingOut()
		}
	})
}

// pingOut has the hub give up the links of a phone that sleeps. The phone finds out when it wakes.
func (l *life) pingOut() {
	if k := l.links[l.hub]; k != nil {
		k.other.giveUp()
	}
}

func (n *node) rouse() {
	p, m := n.pocket, n.machines[0]
	if !p.asleep {
		return
	}
	n.say(n, "resumes")
	p.asleep, p.since, m.upset = false, n.now, max(m.upset, n.now)
	// The process takes up its timers, its sockets and its chain server in no particular order.
	for _, f := range p.due {
		n.after(n.upTo(5*ms), f)
	}
	p.due = nil
}

func (n *node) takeOut() {
	if n.pocket != nil {
		n.rouse()
		n.pocket = nil
	}
}

// push is the operator's answer to a wake event. The app then runs for as long as a phone's system lets it.
func (n *node) push() {
	n.after(n.between(100*ms, 1500*ms), func() {
		p := n.pocket
		if p == nil || p.deaf || n.unpushed {
			return
		}
		if n.now < n.offline {
			n.after(n.offline-n.now, n.push) // the push service keeps it
			return
		}
		if p.asleep {
			n.count("phones woken")
		}
		n.rouse()
		p.since = n.now
		n.dozeAfter(n.between(6*time.Second, 25*time.Second))
	})
}

// dozeAfter keeps the app running for longer while a channel says that it is needed.
func (n *node) dozeAfter(d time.Duration) {
	p, since := n.pocket, n.pocket.since
	n.after(d, func() {
		switch l := n.machines[0].life; {
		case n.pocket != p || p.since != since:
		case l != nil && slices.Contains(slices.Collect(maps.Values(l.needed)), true):
			n.dozeAfter(time.Second)
		default:
			n.doze()
		}
	})
}

// goOffline keeps a phone from the hub for long. Both go on running, and see the chain.
func (w *world) goOffline() {
	n := pick(w, w.peers()...)
	w.amidPayments(n, func(*link) { n.keepOffline(w.longOutage()) })
}

func (n *node) keepOffline(d time.Duration) {
	n.say(n, "is OFFLINE for %v", d)
	n.count("long disconnections")
	n.offline = max(n.offline, n.now+d)
	for _, c := range n.conns {
		if c.joins(n) {
			n.sever(c)
		}
	}
}
