package sim

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// Thieves seldom all succeed in one run, so what they take says little about the limits on strangers. This rule goes
// by what they could take: the forwards that the hub has signed, and that their payees have not answered.

// leastQuota is what a channel with the claim window may be forwarded outside the limit, if the hub has funded less of it.
const leastQuota ln.Msat = 200_000_000

// answer names an HTLC by its receiver and its id.
type answer struct {
	by *end
	id uint64
}

func (e *end) noteAnswer(u update) {
	if !u.removes() {
		return
	}
	if e.answered == nil {
		e.answered = map[answer]bool{}
	}
	e.answered[answer{e, u.id}] = true
}

// checkStakes runs whenever the hub signs.
func (w *world) checkStakes() {
	if w.strangerLimit == defaultStrangerLimit || !w.hub.sound() {
		return
	}
	var plain, windowed ln.Msat
	for _, e := range w.endsOf(w.hub) {
		var offered ln.Msat
		for _, u := range e.openForwards() {
			offered += u.amount
			if in := w.byHash[u.hash].from; !in.windowed() && in.inUse() {
				plain += u.amount
			}
		}
		if e.windowed() {
			windowed += max(0, offered-e.quota())
		} else {
			plain += offered
		}
	}
	limit := w.strangerLimit.Msat()
	if plain > limit/2 {
		w.count("signatures with over half of the strangers' limit at stake")
	}
	if windowed > 0 {
		w.count("signatures with forwards past a quota")
	}
	if max(plain, windowed) > limit {
		w.fail("strangers could take %d msat in plain HTLCs and %d in windowed ones past their quotas, where each limit is %d", plain, windowed, limit)
	}
}

// inUse reports whether only messages that the transcript has can have ended the channel's HTLCs.
func (c *channel) inUse() bool {
	for _, e := range c.ends {
		if e.stored == nil || e.status() != op.ChannelOpen || e.node.liar || e.node.amnesiac {
			return false
		}
	}
	_, closedBy := c.current()
	return closedBy == nil
}

// openForwards returns those of the hub's end that it cannot have given up.
func (e *end) openForwards() []update {
	if !e.inUse() {
		return nil
	}
	return where(e.other().sheet().open[e.side], func(u update) bool {
		p := e.byHash[u.hash]
		return p != nil && p.from.node != e.hub && !e.answered[answer{e.other(), u.id}] && e.chain.Tip().Height < u.expiry
	})
}

// quota is the most that the hub's end has ever had for forwards outside the limit.
func (e *end) quota() ln.Msat {
	var funded ln.Msat
	for _, f := range e.fundings {
		own := f.balances[e.side] - e.first.balances[e.side]
		if e.side == 0 {
			own += e.first.balances[0] + e.first.balances[1]
		}
		funded = max(funded, own)
	}
	return max(leastQuota, funded)
}

// pressOnLimits has all the peers hold forwards together. Each could keep to its own half of a limit while their sum passed it.
func (w *world) pressOnLimits() {
	if w.strangerLimit == defaultStrangerLimit || w.hub.thief {
		return
	}
	ends := where(w.openEnds(), func(e *end) bool { return e.node != w.hub })
	for i, to := range ends {
		from := ends[(i+1)%len(ends)]
		if from.node == to.node {
			continue
		}
		if to.windowed() && to.side == 0 {
			w.start(from, to, leastQuota, holdThenCancel)
		}
		for range 3 {
			w.start(from, to, w.strangerLimit.Msat()*15/100, holdThenCancel)
		}
	}
	w.sleep(holdInTheft + 2*time.Second)
}
