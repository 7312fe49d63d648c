package sim

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/money/recovery"
)

// This file restores whole nodes from backups, and holds them to what they can know of that. The freshness mark
// and the files' imprint belong to the real disk, so the simulator gives a node their verdicts directly.

// restorePeer puts a peer on its backup. The freshness mark proves that stale, or was lost and leaves a sign of a
// restore, or went back too in a snapshot of the whole host.
func (n *node) restorePeer() {
	m := n.machines[0]
	n.amnesiac, n.evidence = true, recovery.Unverified
	if m.backup != nil {
		n.evidence = pick(n.world, recovery.Unverified, recovery.Suspect, recovery.Stale, recovery.Stale)
	}
	n.say(n, "will find its disk %v", n.evidence)
	n.count("peers restored as " + n.evidence.String())
	if n.evidence >= recovery.Suspect {
		n.verdict.Imprint++
	}
	if n.evidence == recovery.Stale {
		n.verdict.Rollback++
		n.turnStale()
	}
	n.forgetChannels(m.backup)
	m.restore("peer")
}

// forgetChannels marks those that the node loses with a restore from a backup, or from its seed if that is nil.
func (n *node) forgetChannels(backup *disk) {
	for _, e := range n.allEnds() {
		e.forgotten = e.forgotten || backup == nil || !slices.Contains(backup.channels, e)
	}
}

// allEnds has the node's ends of all channels, open or not.
func (n *node) allEnds() (ends []*end) {
	for _, c := range n.channels {
		if e := c.endOf(n); e != nil {
			ends = append(ends, e)
		}
	}
	return ends
}

// rollBackHub restores all of the hub's machines from backups, with their freshness marks left in place. The operator
// then overrides the restart rule.
func (w *world) rollBackHub() {
	hub := w.hub
	if !hub.sound() || hub.backedUp || w.corner.impostors { // which has its own moment for that
		return
	}
	hub.backedUp = true
	switch {
	case w.corner.lossy:
		w.overrideAmidTraffic()
	case w.corner.absent:
		w.burdenLostState()
		w.after(w.upTo(time.Second), w.backUpAndRollBack)
	default:
		w.backUpAndRollBack()
	}
}

func (w *world) backUpAndRollBack() {
	hub := w.hub
	var backups []*disk
	for _, m := range hub.machines {
		backups = append(backups, m.copyDisk())
	}
	w.noteBackup()
	w.burdenLostState()
	rollBack := func() {
		if !w.storming || w.anyUnsound() || slices.ContainsFunc(hub.machines, func(m *machine) bool { return !m.whole() }) {
			return
		}
		hub.amnesiac, hub.evidence = true, recovery.Stale
		w.count("hubs rolled back")
		for i, m := range hub.machines {
			if w.corner.seedOnly {
				m.backup, hub.birth = &disk{fs: vfs.NewCrashableMem(), founder: true}, simchain.StartHeight
			} else {
				m.backup, m.copied, m.stale = backups[i], true, true
			}
			hub.forgetChannels(m.backup)
			m.restore("hub")
		}
		w.keepPeersAway()
		hub.turnStale()
		w.cheatStaleHub()
		hub.override()
	}
	if w.corner.impostors {
		w.impostors.rollBack = rollBack
		return
	}
	w.after(w.upTo(10*time.Second), func() {
		if w.network != nil { // which has payments in flight all the time
			rollBack()
			return
		}
		for _, n := range w.peers() {
			w.amidPayments(n, func(*link) { w.after(0, rollBack) })
		}
	})
}

// mayTurnUnsound is false for all once the hub is stale, since only its peers can then close its channels.
func (n *node) mayTurnUnsound() bool { return n.sound() && !n.gone && !n.hub.amnesiac }

// override repeats the operator's order until every machine has joined its groups again.
func (n *node) override() {
	waiting := where(n.machines, func(m *machine) bool { return m.stale })
	for _, m := range where(waiting, func(m *machine) bool { return m.life != nil }) {
		m.life.Resume(core.Do(func(c *core.Core) {
			for index := range n.groups() {
				c.Override(core.GroupID{Index: index})
			}
		}))
	}
	if len(waiting) > 0 {
		n.whenAllUp(n.override)
	}
}

// whenAllUp waits for a moment at which no machine could be taken for gone.
func (n *node) whenAllUp(do func()) {
	n.after(time.Second, func() {
		if n.now-n.hindered.stirred < 3*pollEvery || slices.ContainsFunc(n.machines, func(m *machine) bool { return m.life == nil }) {
			n.whenAllUp(do)
		} else {
			do()
		}
	})
}

// move restarts a node on copies of its current files. It has lost nothing, but must suspect that it has.
func (n *node) move() {
	if !n.sound() || n.gone {
		return
	}
	n.say(n, "is MOVED to other disks")
	n.count("nodes moved")
	n.evidence = recovery.Suspect
	if n != n.hub {
		n.verdict.Imprint++
	}
	for _, m := range n.machines {
		m.copied = n == n.hub
		m.reboot()
	}
}

func (n *node) moved() bool { return n.evidence == recovery.Suspect && !n.amnesiac }

func (n *node) turnStale() {
	for _, e := range n.allEnds() {
		e.stale, e.frozenBefore = true, e.status() == op.ChannelForceClosing || e.stored == nil
	}
	n.halted, n.staleSince = true, n.chain.Tip().Height
	for _, p := range n.payments[max(0, len(n.payments)-40):] {
		p.checkStaleAnswers(n)
	}
	n.after(n.between(time.Second, n.paced(20*time.Second)), n.recover)
}

// recover is the operator's order to go on after a restore from a stale backup.
func (n *node) recover() {
	if !n.halted {
		return
	}
	n.halted = false
	for index := range n.groups() {
		n.call(index, &op.Recover{}, nil)
	}
}

// checkStaleAnswers asks a stale node, from its first moment on, about a payment that its lost state may have made
// or received. It must not deny that.
func (p *payment) checkStaleAnswers(n *node) {
	asked := n.now
	check := func(answer any) {
		n.count("answers of stale nodes")
		denies := false
		switch a := answer.(type) {
		case *op.Payment:
			// A keysend has no date, so after the operator's order its repeat is a new payment, which may fail.
			repeated := p.intent == keysend && !n.halted && a.Created.After(epoch.Add(asked+n.machines[0].skew))
			denies = a.Status == op.PaymentFailed && p.from.paid(p.order.Hash) && !repeated
		case *op.Invoice:
			denies = a.Status != op.InvoicePaid && a.Status != op.InvoiceUnknown && p.to.proposal != nil && p.to.other().paid(p.order.Hash) &&
				(a.Status != op.InvoiceReversed || !p.to.other().legOf(p.order.Hash).lostOnChain())
		case *op.Error:
			denies = a.Code == op.NotFound && n.halted
		}
		if denies {
			n.fail("%v knows that its disk is stale, and answers for %v: %s", n, p, brief(answer))
		}
	}
	if p.from.node == n {
		n.call(n.shardOf(p.order.Hash[:]), &op.GetPayment{Hash: p.order.Hash}, check)
	}
	if p.to.node == n {
		n.call(n.shardOf(p.order.Hash[:]), &op.GetInvoice{Hash: p.order.Hash}, check)
	}
}

var signatures = []lnwire.Type{lnwire.TypeCommitmentSigned, lnwire.TypeRevokeAndAck, lnwire.TypeClosingSigned, lnwire.TypeTxSignatures}

// checkStaleMessage is the rule that a channel from a stale disk signs nothing more.
func (e *end) checkStaleMessage(m lnwire.Message) {
	if e.stale && slices.Contains(signatures, m.Type()) {
		e.fail("%v sent %v, and knows that its disk is stale", e, m.Type())
	}
}

// checkPublished judges a commitment of a node's own as it is first broadcast.
func (l *life) checkPublished(e *end, tx *wire.MsgTx) {
	number, own := e.numbers[tx.TxHash()]
	told, asked := l.told[e]
	switch {
	case !own:
		e.learnCommitment(tx)
	case e.revokedTx != nil && e.numbers[e.revokedTx.TxHash()] == number: // it has been judged
	case e.stale && (!e.frozenBefore || number < e.revoked):
		l.fail("%v broadcast commitment %d, and knows that its disk is stale", e, number)
	case number >= e.revoked:
	case told.revokedSince || told.current > number && l.now-told.at > reconnectWithin && !e.other().node.thief:
		l.fail("%v broadcast commitment %d, which it knew to be revoked", e, number)
	case l.amnesiac && e.ordered && asked && told.current == number && !e.other().node.thief:
		// The revocation was lost both on the way and with the disk, so nobody has it.
		l.count("old disks that a peer vouched for")
	case l.amnesiac && (e.mayRisk(number) || asked && told.current <= number && !e.other().node.sound()):
		l.count("old disks that took the risk")
		e.revokedTx = tx
		e.closing, e.forcing = true, true
	default:
		l.fail("%v broadcast commitment %d, which it has revoked", e, number)
	}
}

// word is what a process knows of a channel that its disk may have forgotten.
type word struct {
	// current is the process's latest commitment by the peer's count, and at when the peer first said so.
	current uint64
	at      time.Duration
	// revokedSince says that it has revoked a commitment itself, and so has no doubt left.
	revokedSince bool
}

func (l *life) noteWord(e *end, current uint64) {
	if told, asked := l.told[e]; !asked || !told.revokedSince && told.current != current {
		l.told[e] = word{current: current, at: l.now}
	}
}

// mayRisk reports whether a node that may have an old disk has a reason to publish without its peer's word: it
// would lose an HTLC, or it was asked to and has waited. A sign of a restore leaves only the first, for a plain HTLC.
func (e *end) mayRisk(number uint64) bool {
	tip, l := e.chain.Tip().Height, e.node.machines[0].life
	hub, noSign := e.other().stored, e.node.evidence == recovery.Unverified
	asked := e.ordered || e.node.silence != nil || hub == nil || hub.Channel.Status == op.ChannelForceClosing || hub.Channel.Status == op.ChannelClosed
	if noSign && asked && tip >= l.startHeight+l.slept+recovery.Patience {
		return true
	}
	unheard := e.node.silence != nil || e.now-max(e.node.hindered.link, e.hub.hindered.own) < reconnectWithin
	open := e.contents[number].sheet(e.first.balances, 0).open
	if unheard && noSign && tip >= l.startHeight+recovery.BriefWait && e.stored != nil && e.riseIsWorthTheRisk(open) {
		return true
	}
	return unheard && (noSign || !e.windowed()) && slices.ContainsFunc(open[1-e.side], func(u update) bool {
		return (tip < u.expiry || e.windowed()) && u.expiry-tip <= claimAhead+spliceLead
	})
}

// unrecoverable names the open bug by which a stale hub may not learn from its peer what became of the channel's HTLCs, or is empty.
// checkStaleLosses bounds those: each costs one output, which the export must show.
func (e *end) unrecoverable() excuse {
	switch peer := e.other().node; {
	case !peer.sound():
		return "operator-11, its peer has lost its disk too"
	case peer.standard:
		return "stale-1 or relay-1, its peer is not spliced"
	case peer.wasGone:
		return "leads-7, its peer stayed away"
	}
	return inexcusable
}

// staleExcuse says why a stale hub could not collect a forward. It needs the payee's preimage and the payer's close in time.
func staleExcuse(in, out leg) excuse {
	const toCollect = 24
	hub := in.payer.hub
	together := func(h int32) bool {
		return !hub.hindered.apart[h] && !in.payer.node.hindered.apart[h] && !out.payee().node.hindered.apart[h]
	}
	switch {
	case in.amount.Sat() <= uneconomic:
		return tooSmall
	case hasRun(max(hub.staleSince, in.payer.byHash[in.hash].releasedAt), in.expiry-claimAhead, toCollect, together):
		return inexcusable
	}
	return wasAway
}
