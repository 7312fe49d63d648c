package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/simchain"
)

// loseCloses has each peer force-close late in the storm, and then lose its disk or go back to one from the storm's start.
// That disk is from before its move to fixed keys. Some peers cheat instead, perhaps with a commitment from before it.
func (w *world) loseCloses() {
	for _, n := range where(w.peers(), func(n *node) bool { return !n.standard }) {
		m := n.machines[0]
		backup := m.copyDisk()
		w.after(w.paced(w.upTo(stormLength/3)), func() {
			n.upgradedAt = w.now
			n.keepOffline(ms)
		})
		w.after(w.paced(w.between(stormLength/2, stormLength*3/4)), func() {
			ends := where(w.openEnds(), func(e *end) bool { return e.node == n && e.sound() && !e.closing })
			switch {
			case !n.mayTurnUnsound() || len(ends) == 0:
			case w.oneIn(3):
				ends[0].cheatAndLeave()
			default:
				n.keepOffline(w.paced(stormLength / 5)) // or the hub would close too
				ends[0].close(true)
				ends[0].forgetOnceMined(backup)
			}
		})
	}
}

// minedOwn returns the end's commitment if a block holds that, and what it pays the end.
func (e *end) minedOwn() (tx *wire.MsgTx, toLocal ln.Sat) {
	f, tx := e.current()
	if tx == nil || e.heightOf(tx) == 0 {
		return nil, 0
	}
	number, own := e.numbers[tx.TxHash()]
	if !own {
		return nil, 0
	}
	_, toLocal = e.outputs(e.contents[number].sheet(f.balances, e.proposal.FeeRate), e.side)
	return tx, toLocal
}

func (e *end) forgetOnceMined(backup *disk) {
	n := e.node
	switch tx, _ := e.minedOwn(); {
	case !e.storming || !n.mayTurnUnsound():
	case tx == nil:
		e.after(200*ms, func() { e.forgetOnceMined(backup) })
	default:
		if e.oneIn(2) {
			backup, n.birth = nil, simchain.StartHeight
		}
		n.machines[0].backup, e.forgotClose = backup, true
		e.count("closes forgotten")
		n.restorePeer()
	}
}

// awaitLostCloses holds such a peer to sweeping its balance all the same.
func (w *world) awaitLostCloses() {
	w.await(10*time.Minute, "a restored node must sweep its own commitment", func() string {
		for _, c := range w.channels {
			e := c.endOf(w.hub).other()
			if !e.forgotClose || e.node.liar || !w.hub.sound() {
				continue
			}
			tx, owed := e.minedOwn()
			if owed <= uneconomic {
				continue
			}
			at := wire.OutPoint{Hash: tx.TxHash(), Index: uint32(slices.IndexFunc(tx.TxOut, func(out *wire.TxOut) bool { return ln.Sat(out.Value) == owed }))}
			if w.chain.Output(at).Unspent {
				return fmt.Sprintf("%v has left %d sat in %v", e, owed, at)
			}
		}
		return ""
	})
}
