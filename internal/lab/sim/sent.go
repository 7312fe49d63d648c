package sim

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
)

// endFor returns this node's end of the channel that a message names, or nil.
func (k *link) endFor(message lnwire.Message) *end {
	if m, ok := message.(lnwire.ChannelMessage); ok {
		if c := k.byID[m.Channel()]; c != nil && c.endOf(k.other.node) != nil {
			return c.endOf(k.node)
		}
	}
	return nil
}

// checkSent judges a message as it leaves, against what the sender's disks hold at that moment.
func (k *link) checkSent(message lnwire.Message) {
	k.noteArrival(message)
	switch m := message.(type) {
	case *lnwire.OpenChannel:
		k.conn.proposals[m.ID] = m
	case *lnwire.AcceptChannel:
		k.conn.reserves[m.ID] = m.Reserve
	case *lnwire.FundingCreated:
		c := k.addChannel(k.conn.proposals[m.ID], wire.OutPoint{Hash: m.TxID, Index: uint32(m.Index)})
		k.talk(c).resumed, k.other.talk(c).resumed = true, true
	case *lnwire.Draft:
		tx, err := chain.DecodeTx(m.Tx)
		k.must(err)
		k.txs[tx.TxHash()] = tx
	case *lnwire.TxAbort, *lnwire.AttemptAbort:
		k.count("aborts")
	case *lnwire.Warning:
		if k.sound() && k.other.sound() {
			k.fail("%v accuses %v, and both are honest: %s", k, k.other, m.Data)
		}
	}
	e := k.endFor(message)
	if e == nil {
		return
	}
	k.transcribe(e, message)
	e.noteCoins(message)
	e.checkStaleMessage(message)
	k.checkMessageInVault(e, message)
	k.checkResumable(e, message)
	if message.Type() == lnwire.TypeRevokeAndAck {
		k.told[e] = word{revokedSince: true}
	}
	if !k.sound() {
		return
	}
	switch m := message.(type) {
	case *lnwire.UpdateAddHTLC:
		k.checkOffer(e, m)
	case *lnwire.UpdateAddShort:
		k.checkOffer(e, &m.UpdateAddHTLC)
	case *lnwire.UpdateFulfillHTLC:
		k.checkClaim(m)
	case *lnwire.PreimageNotice:
		k.checkNotice(e, m)
	case *lnwire.RollCall:
		e.checkSale(m)
	case *lnwire.FundingSigned:
		e.checkSigned(e.first.at.Hash)
	case *lnwire.TxSignatures:
		e.checkSigned(m.TxID)
	case *lnwire.SpliceLocked:
		e.checkLock(m.TxID)
	case *lnwire.ChannelReestablish:
		if m.FundingLocked != nil {
			e.checkLock(m.FundingLocked.TxID)
		}
	case *lnwire.CandidateDead:
		if f := e.fundings[m.TxID]; f != nil && !e.beaten(f) {
			e.fail("%v calls %v dead, and it can still confirm", e, m.TxID)
		}
	}
}

func (c *channel) noteCoins(message lnwire.Message) {
	switch m := message.(type) {
	case *lnwire.SpliceAck, *lnwire.TxAckRBF:
		c.added = nil
	case *lnwire.TxAddInput:
		if tx, err := chain.DecodeTx(m.PrevTx); err == nil {
			c.added = append(c.added, wire.OutPoint{Hash: tx.TxHash(), Index: m.PrevIndex})
		}
	}
}

func (k *link) noteReceived(message lnwire.Message) {
	e := k.endFor(message)
	if e == nil {
		return
	}
	switch m := message.(type) {
	case *lnwire.SpliceLocked:
		e.heard[m.TxID] = true
	case *lnwire.RevokeAndAck:
		e.secrets = e.other().revoked
	case *lnwire.UpdateFulfillHTLC:
		e.paidOffers = append(e.paidOffers, m.HTLC)
	case *lnwire.ChannelReset:
		k.talk(e.channel).noteReset()
	case *lnwire.ChannelReestablish:
		k.resumeTalk(e, m)
		k.noteWord(e, m.NextRevocation)
		if m.FundingLocked != nil {
			e.heard[m.FundingLocked.TxID] = true
		}
	}
}

// checkSigned is the second promise: no signature that can make a funding real leaves before a
// commitment on that funding is stored.
func (e *end) checkSigned(id chainhash.Hash) {
	f := e.fundings[id]
	switch {
	case !e.node.sound():
	case !e.held[f]:
		e.fail("%v let a signature for %v go before it had stored a commitment on it", e, id)
	case f != e.first || e.funded:
		e.signedFor = append(e.signedFor, f)
		e.owe(f)
		e.checkOwed()
	}
}

func (e *end) checkLock(id chainhash.Hash) {
	if depth := e.depth(id); depth < chain.FinalDepth && (id != e.first.at.Hash || !e.zeroConf()) {
		e.fail("%v announces %v locked at depth %d", e, id, depth)
	}
}

// checkRevocation takes the revocation of every commitment below number.
func (e *end) checkRevocation(number uint64) {
	e.revoked = max(e.revoked, number)
	if e.sound() && e.stored != nil && e.stored.Channel.LocalNumber < number {
		e.fail("%v revoked commitment %d before the next was on its disk", e, number-1)
	}
}

// checkBroadcast judges a transaction as it leaves a node.
func (l *life) checkBroadcast(tx *wire.MsgTx) {
	id := tx.TxHash()
	if slices.Contains(l.publishers[id], l.node) {
		return
	}
	l.txs[id], l.publishers[id] = tx, append(l.publishers[id], l.node)
	l.describe(l, "broadcasts", tx)
	l.noteLoans(tx)
	for _, c := range l.channels {
		spends := slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool { return l.byFunding[in.PreviousOutPoint] == c })
		switch e := c.endOf(l.node); {
		case id == c.first.at.Hash || spends && !isCommitment(tx) && !isClosing(tx):
			c.funded = true
			c.ends[0].checkSigned(id)
			c.ends[1].checkSigned(id)
		case spends && e != nil && !l.liar:
			l.checkPublished(e, tx)
		}
	}
}

func (w *world) checkMined(tx *chain.Tx) {
	w.checkChildFee(tx)
	if c := w.byFunding[tx.TxIn[0].PreviousOutPoint]; c != nil && c.sound() && !c.forcing && isCommitment(tx.MsgTx) {
		w.fail("%v was closed by force, and nobody asked for that", c)
	}
}

// maxPause is the fifth promise.
const maxPause = 2 * time.Second

// observe is the node's op.Observer.
func (l *life) observe(event any) {
	if !l.alive() || l.superseded {
		return
	}
	switch e := event.(type) {
	case *op.Pause:
		l.count("pauses")
		length := e.End.Sub(e.Start)
		l.say(l, "paused channel %s for %v", short(e.Channel), length)
		if ended := e.End.Sub(epoch) - l.skew; length > maxPause && l.upset < ended-length {
			l.fail("%v paused channel %s for %v", l, short(e.Channel), length)
		}
	case *op.Channel:
		l.needed[e.Alias] = e.Needed
	case *op.Invoice:
		l.checkArrived(e)
	case *op.Wake:
		l.describe(l, "raises", e)
		l.nodeByID(e.Peer).push()
	case *op.Splice:
		l.describe(l, "reports", e)
		l.checkFailure(e)
		l.countTreasury(e)
	case *op.Rebalance:
		l.checkTreasury(e)
	case *op.Settlement:
		l.describe(l, "reports", e)
	}
}
