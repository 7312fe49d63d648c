package sim

import (
	"context"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/shipping"
)

// This file holds each effect of a phone against what its vault has at that instant. It reads the vault as a new device
// would, and asks the Shipper nothing.

// aheadBy is the most signatures, and the most revocations, that an open head may lack.
const aheadBy = 8

// readVault follows each write. A seal must cover all that has left so far.
func (n *node) readVault() {
	t := n.tenant
	if t.kept == nil {
		t.kept = &shipping.Copy{Vault: caller{n}, Ring: n.ring}
	}
	if err := t.kept.Look(context.Background(), false); shipping.NoState(err) || t.kept.RolledBack() { // The second is a refill under way.
		t.kept = nil
		return
	} else if err != nil {
		n.must(err)
	}
	n.must(t.kept.Read(context.Background()))
	n.checkNothingOverwritten()
	for _, c := range n.channels {
		if e := c.endOf(n); e != nil {
			e.checkAhead()
		}
	}
}

// judgedByVault is false while the vault has lost entries, and for a node whose messages are not those of its records.
func (n *node) judgedByVault() bool {
	return n.tenant != nil && n.tenant.kept != nil && !n.tenant.behind && n.sound()
}

// inVault returns nil if the vault lacks the channel, or has it as closed.
func (e *end) inVault() *op.Commitments { return e.inRows(e.node.tenant.kept) }

func (e *end) inRows(stored *shipping.Copy) *op.Commitments {
	if e.alias == 0 {
		return nil
	}
	return e.node.inspect(stored.Rows(group.Shard(0)), e.alias)
}

func (e *end) checkAhead() {
	if !e.node.judgedByVault() {
		return
	}
	kept := e.inVault()
	if kept == nil {
		return
	}
	sealed, signed := e.node.tenant.kept.Sealed(), uint64(len(e.other().contents)-1)
	lacks := max(e.revoked-min(e.revoked, kept.Channel.LocalNumber), signed-min(signed, kept.Channel.RemoteNumber))
	if lacks > aheadBy || sealed && lacks > 0 {
		e.fail("%v has revoked %d commitments and signed %d, and its vault has %d and %d; sealed: %t",
			e, e.revoked, signed, kept.Channel.LocalNumber, kept.Channel.RemoteNumber, sealed)
	}
	if lacks > 0 {
		e.count("effects ahead of the vault")
	}
	if lacks == aheadBy {
		e.count("full windows")
	}
}

// checkMessageInVault follows the transcribing of a message.
func (k *link) checkMessageInVault(e *end, message lnwire.Message) {
	e.checkNoneLetOut()
	if !k.judgedByVault() {
		return
	}
	switch m := message.(type) {
	case *lnwire.RevokeAndAck, *lnwire.CommitmentSigned:
		e.checkAhead()
	case *lnwire.TxSignatures:
		e.checkSignedInVault(m.TxID)
	case *lnwire.FundingSigned:
		e.checkSignedInVault(e.first.at.Hash)
	case *lnwire.ClosingSigned:
		if kept := e.inVault(); kept != nil && kept.Channel.Status == op.ChannelOpen {
			e.fail("%v signed a close, and its vault has the channel as open", e)
		}
	case *lnwire.ChannelReestablish:
		if k.superseded && k.conn.since > k.supersededAt {
			e.fail("a superseded device of %v greets the hub on a new link", e)
		}
	}
}

func (e *end) checkSignedInVault(funding chainhash.Hash) {
	kept := e.inVault()
	e.count("input signatures held against the vault")
	if e.stored != nil && e.commitmentOn(e.fundings[funding]) != nil &&
		(kept == nil || !slices.ContainsFunc(kept.Commitments, func(c op.Commitment) bool { return c.Funding.Hash == funding })) {
		e.fail("%v let a signature for %v go before its vault had a commitment on it", e, funding)
	}
}

// checkBroadcastInVault judges a phone's own commitments and its wallet's transactions. Only a lying vault excuses a revoked commitment.
func (l *life) checkBroadcastInVault(tx *wire.MsgTx) {
	if l.tenant == nil || !l.honest() {
		return
	}
	id := tx.TxHash()
	for _, c := range l.channels {
		e := c.endOf(l.node)
		if e == nil {
			continue
		}
		// Nobody reads the disk of a phone that has been restored from an open head.
		if l.amnesiac && isCommitment(tx) && l.byFunding[tx.TxIn[0].PreviousOutPoint] == c && c.ownerOf(tx) == nil && len(e.other().old) > 0 {
			e.number(tx)
		}
		number, own := e.numbers[id]
		if own && number >= e.revoked {
			e.letOut = &number
		}
		switch {
		case !own:
		case number < e.revoked && l.tenant.misled && !e.windowed() && e.mayRisk(number):
			l.count("revoked commitments excused: vault-trust, a plain HTLC at its last call")
		case number < e.revoked:
			l.fail("%v has a vault, and broadcast commitment %d, which it has revoked", e, number)
		case number < e.safeFrom:
			l.fail("%v broadcast commitment %d, which a dishonest hub could have had the old device revoke", e, number)
		case l.judgedByVault():
			l.count("commitments held against the vault")
			if kept := e.inVault(); kept != nil && kept.Channel.Status != op.ChannelForceClosing && kept.Channel.Status != op.ChannelClosed {
				l.fail("%v broadcast its commitment, and its vault has the channel as %s", e, kept.Channel.Status)
			}
		}
	}
	key := append([]byte(keyspace.PublishedTxs), id[:]...)
	if l.judgedByVault() && !l.superseded && l.histories[group.Control].state.Get(key) != nil && l.depth(id) == 0 && !l.isClaim(tx) {
		l.count("wallet transactions held against the vault")
		if l.tenant.kept.Rows(group.Control).Get(key) == nil {
			l.fail("%v broadcast %v, which its vault's wallet lacks", l, id)
		}
	}
}

// isClaim reports whether a transaction spends a funding or a commitment. The shard may send those by itself.
func (w *world) isClaim(tx *wire.MsgTx) bool {
	return slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool {
		parent := w.txs[in.PreviousOutPoint.Hash]
		return w.byFunding[in.PreviousOutPoint] != nil || parent != nil && isCommitment(parent)
	})
}

// checkAnswerInVault judges the answers that promise something about a row.
func (l *life) checkAnswerInVault(request, answer any) {
	if !l.judgedByVault() {
		return
	}
	var key []byte
	switch a := answer.(type) {
	case *op.Invoice:
		if _, made := request.(*op.AddInvoice); made {
			key = append([]byte(keyspace.Invoices), a.Hash[:]...)
		}
	case *op.Refused:
		if a.Payment != nil {
			key = append([]byte(keyspace.Payments), a.Payment.Hash[:]...)
		}
	}
	if key == nil {
		return
	}
	l.count("answers held against the vault")
	if l.tenant.kept.Rows(group.Shard(0)).Get(key) == nil {
		l.fail("%v answered %s, which its vault lacks", l, brief(answer))
	}
}
