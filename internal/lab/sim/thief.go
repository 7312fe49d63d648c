package sim

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// A thief runs the real node, which builds and signs for it. The simulator stands between that node and the
// world: it cuts the node off from its victim and speaks in its place, and holds its transactions back until
// they do the most harm. The thief sees all that happens, and has a miner who wins it every race.

// story is what a thief that has gone silent answers to channel_reestablish.
type story string

const (
	saysNothing   story = "nothing"
	saysCurrent   story = "that the victim's state is current" // whatever that state is
	saysOlder     story = "that it has an older state"
	saysNewer     story = "that it has a newer state" // with no secret to prove it
	saysSigned    story = "that it holds another commitment"
	saysOnlyError story = "only an error"
)

var stories = []story{saysNothing, saysCurrent, saysCurrent, saysOlder, saysNewer, saysSigned, saysOnlyError}

// silence is the state of the link between the hub and a peer, once one of them has stopped cooperating for good.
type silence struct {
	story story
	// demandsClose follows the story with an error.
	demandsClose bool
}

// fallSilent cuts a peer from the hub. On later connections the simulator plays whichever of them is the thief.
func (n *node) fallSilent() {
	if n.silence != nil {
		return
	}
	n.silence = &silence{story: pick(n.world, saysNothing, pick(n.world, stories...)), demandsClose: n.oneIn(3)}
	n.say(n, "and the hub FALL SILENT: %+v", *n.silence)
	for _, c := range n.channels {
		if c.endOf(n) != nil {
			c.closing, c.forcing = true, true
		}
	}
	for _, m := range where(slices.Concat(n.machines, n.hub.machines), func(m *machine) bool { return m.thief }) {
		m.estimator.fixed = m.estimate() // so that no spike makes it give up
	}
	for _, c := range n.conns {
		if c.joins(n) {
			n.sever(c)
		}
	}
}

// impersonate answers a message in place of a thief's node.
func (k *link) impersonate(message lnwire.Message) {
	theirs, ok := message.(*lnwire.ChannelReestablish)
	e := k.endFor(message)
	if !ok || e == nil || k.talk(e.channel).greeted || k.silenced.story == saysNothing {
		return
	}
	k.talk(e.channel).greeted = true
	var answers []lnwire.Message
	if k.silenced.story != saysOnlyError {
		k.count("lies at reestablish")
		answers = append(answers, e.forgeReestablish(theirs, k.silenced.story))
	}
	if k.silenced.story == saysOnlyError || k.silenced.demandsClose {
		answers = append(answers, &lnwire.Error{On: theirs.On})
	}
	for _, m := range answers {
		k.describe(k, "FORGES > "+k.other.name, m)
		k.transmit([][]byte{lnwire.Encode(nil, m)})
	}
}

// forgeReestablish starts from the victim's own numbers, and uses only secrets that the victim has given away.
func (e *end) forgeReestablish(theirs *lnwire.ChannelReestablish, s story) *lnwire.ChannelReestablish {
	m := &lnwire.ChannelReestablish{
		On: theirs.On, NextCommitment: theirs.NextRevocation + 1, NextRevocation: max(theirs.NextCommitment, 1) - 1, MyCurrentPoint: theirs.MyCurrentPoint,
	}
	switch s {
	case saysOlder:
		m.NextCommitment, m.NextRevocation = (m.NextCommitment+1)/2, m.NextRevocation/2
	case saysNewer:
		m.NextRevocation++
	case saysSigned:
		m.NextCommitment += 2
	default:
	}
	m.YourLastSecret = e.other().revealed[m.NextRevocation]
	return m
}

// loot is what a thief holds back on one channel.
type loot struct {
	// commitments wait for the block closeAt.
	commitments []*wire.MsgTx
	closeAt     int32
	// claims would show a preimage. They wait for the block claimAt, or until waiting gains no more.
	claims  []*wire.MsgTx
	claimAt int32
}

// intercept takes a thief's transaction in place of the mempool, and reports whether it has.
func (l *life) intercept(tx *wire.MsgTx) bool {
	if !l.thief || !l.storming {
		return false
	}
	e := l.closedEndSpentBy(tx)
	switch {
	case e == nil:
		// Once it has struck, it bumps no settlement and helps no close of a victim's along.
		return l.estimator.fixed != 0 && l.replacesOrBumps(tx)
	case isCommitment(tx):
		e.loot.commitments = appendNew(e.loot.commitments, tx)
	case len(l.shownIn(tx)) > 0:
		e.loot.claims = appendNew(e.loot.claims, tx)
	default:
		l.force(tx)
	}
	return true
}

func appendNew(txs []*wire.MsgTx, tx *wire.MsgTx) []*wire.MsgTx {
	return append(slices.DeleteFunc(txs, func(old *wire.MsgTx) bool {
		return old.TxIn[0].PreviousOutPoint == tx.TxIn[0].PreviousOutPoint
	}), tx)
}

// closedEndSpentBy returns the node's end of the robbed channel that a transaction closes by force, or whose mined
// commitment it spends.
func (n *node) closedEndSpentBy(tx *wire.MsgTx) *end {
	if !isCommitment(tx) {
		parent, _ := n.chain.Lookup(tx.TxIn[0].PreviousOutPoint.Hash)
		if parent.Height == 0 || !isCommitment(parent.Tx) {
			return nil
		}
		tx = parent.Tx
	}
	if c := n.byFunding[tx.TxIn[0].PreviousOutPoint]; c != nil && c.endOf(n) != nil && c.endOf(n).loot != nil {
		return c.endOf(n)
	}
	return nil
}

func (w *world) replacesOrBumps(tx *wire.MsgTx) bool {
	return slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool {
		parent, _ := w.chain.Lookup(in.PreviousOutPoint.Hash)
		return parent.InMempool || w.contested(in)
	})
}

// contested reports whether the mempool holds a spend of what an input spends.
func (w *world) contested(in *wire.TxIn) bool {
	for _, r := range w.chain.Spenders(in.PreviousOutPoint) {
		if r.InMempool {
			return true
		}
	}
	return false
}

// shownIn lists the payments whose preimages a transaction shows.
func (w *world) shownIn(tx *wire.MsgTx) (shown []*payment) {
	for _, in := range tx.TxIn {
		for _, item := range in.Witness {
			if len(item) == len(ln.Preimage{}) && w.byHash[ln.Preimage(item).Hash()] != nil {
				shown = append(shown, w.byHash[ln.Preimage(item).Hash()])
			}
		}
	}
	return shown
}

// force has the thief's miner take a transaction, if consensus allows it.
func (n *node) force(tx *wire.MsgTx) bool {
	if n.heightOf(tx) > 0 || n.chain.Force(tx) != nil {
		return false
	}
	n.describe(n, "has its MINER take", tx)
	return true
}

// releaseLoot runs before each block.
func (e *end) releaseLoot() {
	l, next := e.loot, e.chain.Tip().Height+1
	if next >= l.closeAt || !e.storming {
		for _, tx := range l.commitments {
			e.node.force(tx)
		}
		l.commitments = nil
	}
	l.claims = slices.DeleteFunc(l.claims, func(tx *wire.MsgTx) bool {
		due := next >= l.claimAt || !e.storming || slices.ContainsFunc(tx.TxIn, e.contested) || slices.ContainsFunc(e.shownIn(tx), (*payment).refunded)
		if due && e.node.force(tx) {
			e.count("late claims by thieves")
		}
		return due
	})
}

// refunded reports whether the payer has been told that it has its money back.
func (p *payment) refunded() bool { return p.answer != nil }

// publishRevoked has the thief's miner take a commitment that the victim can punish, and reports whether there was one.
func (e *end) publishRevoked() bool {
	// Only a revocation that the victim has stored counts. Until then the commitment is as good as the next.
	victim := e.other().stored
	return victim != nil && e.publishBefore(victim.Channel.RemoteNumber)
}

// publishBefore does so with a commitment that had to be revoked before the one of that number could be signed.
func (e *end) publishBefore(number uint64) bool {
	tx := pick(e.world, where(e.old, func(tx *wire.MsgTx) bool {
		at := tx.TxIn[0].PreviousOutPoint
		r, _ := e.chain.Lookup(at.Hash)
		return e.numbers[tx.TxHash()]+1 < number && (r.InMempool || e.chain.Output(at).Unspent)
	})...)
	if tx == nil || e.chain.Force(tx) != nil {
		return false
	}
	e.describe(e.node, "CHEATS with", tx)
	e.revokedTx = tx
	return true
}

// cheat returns the end whose revoked commitment closed the channel, or nil. An old disk may publish a commitment
// whose revocation was lost on the way, which nobody can punish.
func (c *channel) cheat() *end {
	for _, e := range c.ends {
		if e.revokedTx != nil && c.heightOf(e.revokedTx) > 0 && e.numbers[e.revokedTx.TxHash()] < e.other().secrets {
			return e
		}
	}
	return nil
}
