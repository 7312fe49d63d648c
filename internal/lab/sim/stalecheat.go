package sim

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// This file has peers cheat a restored hub. It must punish whatever its backup can.

// noteBackup remembers how far the hub's channels had come.
func (w *world) noteBackup() {
	for _, c := range w.channels {
		if e := c.endOf(w.hub); e != nil && e.stored != nil {
			e.remoteInBackup = e.stored.Channel.RemoteNumber
		}
	}
}

// cheatStaleHub takes only peers with one channel, since nobody could close a vanished cheat's others.
func (w *world) cheatStaleHub() {
	if !w.corner.cheats || !w.has("cheat") {
		return
	}
	for _, n := range w.peers() {
		w.after(pick(w, 0, w.upTo(5*time.Second)), func() {
			own := where(w.channels, func(c *channel) bool { return c.endOf(n) != nil })
			if !w.storming || len(own) != 1 {
				return
			}
			if e := own[0].endOf(n); e.publishBefore(pick(w, e.other().remoteInBackup, e.other().secrets)) {
				n.liar = true
				n.leave()
			}
		})
	}
}

// cheatedPastBackup reports whether the cheat's commitment is one that its stale victim may have no secret for.
func (e *end) cheatedPastBackup() bool {
	victim := e.other()
	return e.corner.cheats && victim.stale && victim.node == e.hub && e.numbers[e.revokedTx.TxHash()]+1 >= victim.remoteInBackup
}

// victimsBalance is what the cheat's commitment leaves to its peer. That needs no secret, so unlisted-2 does not excuse its loss.
func (e *end) victimsBalance() ln.Sat {
	f, tx := e.current()
	_, owed := e.outputs(e.contents[e.numbers[tx.TxHash()]].sheet(f.balances, e.proposal.FeeRate), e.other().side)
	return owed
}
