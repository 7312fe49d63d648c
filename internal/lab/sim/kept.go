package sim

import (
	"fmt"
	"time"
)

// This file has the rule for a forward that a restored hub has collected, and that its lost state's timeout has taken back.

// keptByHub reports whether the hub has both ends of a forward to a sound payee, and has not repaid it.
func (p *payment) keptByHub() bool {
	if p.tries == 0 || !p.forwarded() || p.to.proposal == nil || !p.to.node.sound() || p.from.cheat() != nil || p.to.cheat() != nil {
		return false
	}
	in, out := p.legs()
	_, repaid := p.pushedOnChain()
	return in.fate == delivered && out.fate == returned && repaid < out.amount
}

func (w *world) keptForward() string {
	for _, p := range w.payments {
		if !w.hub.sound() && !p.to.node.gone && p.keptByHub() {
			return fmt.Sprintf("%v stayed with the hub after a restore", p)
		}
	}
	return ""
}

// awaitKeptForwards comes once every close is over, and winds up the channels that repay such forwards.
func (w *world) awaitKeptForwards() {
	if w.keptForward() == "" {
		return
	}
	w.count("forwards repaid after a restore")
	w.await(5*time.Minute, "a hub must repay a forward that it has collected and taken back", w.keptForward)
	w.await(10*time.Minute, "every channel must close", w.unclosed)
	w.await(time.Minute, "every wallet must come to rest", w.restlessWallet)
}
