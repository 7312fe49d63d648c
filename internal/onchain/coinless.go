package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/feebump"
	"harborlane.example/spliced/internal/ln"
)

// claimWithoutCoins falls back on what the channel itself can pay, for those of a purse's spends that no coin pays
// for. A coin comes first because it pays the market's rate, and can be raised. It returns the received HTLCs that
// lack both a prepaid transaction and the coin that they were worth. part has the spends of a batch that has left the others out.
func (t *turn) claimWithoutCoins(p purse, spends, part []spend) (unpaid []spend) {
	if t.state.Unread != nil { // the prepaid transactions went with the lost state
		return nil
	}
	d := t.draft(t.state.Close.Funding, &t.snap.Ours)
	denied := t.denied(p)
	unfunded := denied || !slices.Contains(t.inUse, p)
	var sent bid
	for _, s := range spends {
		at := slices.IndexFunc(d.htlcs, func(h bolt3.HTLCOutput) bool { return h.Sig == s.Sig })
		switch sig, worth := d.htlcs[at].PrepaidSig, t.worth(s.Amount, s.weight()); {
		case slices.Contains(part, s):
		case sig != 0 && (unfunded || !worth) && !t.spurns(s) && !t.onlyReveals(s, s.Terms.Fee):
			t.claimPrepaid(s, sig)
			sent.Fee, sent.Weight = sent.Fee+s.Terms.Fee, sent.Weight+bolt3.TxBaseWeight+s.weight()
		case denied && worth && !s.Terms.Offered:
			unpaid = append(unpaid, s)
		}
	}
	if unfunded && len(part) == 0 {
		t.outbidLater(p, sent.Fee, sent.Weight)
	}
	return unpaid
}

// prepaidMargin is how far over the market an honest peer may have signed a prepaid transaction.
const prepaidMargin = 5

func (t *turn) fairPrepaid() ln.Sat {
	return prepaidMargin * max(t.FeeRate, t.doubted(), feebump.CalmRate).Fee(bolt3.FixedKeys.SuccessWeight())
}

// spurns reports whether a prepaid transaction, whose fee the peer may have chosen, must wait for the last blocks.
func (t *turn) spurns(s spend) bool {
	return t.KeepsReserve && s.Terms.Fee > t.fairPrepaid() && s.deadline-t.Height > lastBlocks
}

// claimPrepaid publishes the transaction that takes its fee from the HTLC. sig is the index of the peer's signature.
func (t *turn) claimPrepaid(s spend, sig int) {
	if !t.firstOffer(claimID{Output: s.OutPoint}) {
		return
	}
	closed := &t.state.Close
	tx := closed.Keys.PrepaidTx(*s.Terms, s.OutPoint, t.snap.Us.Delay)
	ours := t.sign(s.secret, bolt3.NewHasher(tx), 0, s.script(), s.Amount)
	tx.TxIn[0].Witness = bolt3.PrepaidWitness(s.script(), t.snap.Fundings[closed.Funding].Sigs.HTLCs[sig], ours, s.witness[0])
	t.broadcast(tx)
}

// claimWithAnchor is the last resort, against a peer that signs nothing prepaid. All of our anchor goes to
// the fee, which is enough to relay the claim of one received HTLC.
func (t *turn) claimWithAnchor(s spend) {
	d := t.draft(t.state.Close.Funding, &t.snap.Ours)
	anchor := wire.OutPoint{Hash: d.id, Index: uint32(paying(d.tx, d.anchor))}
	if !t.firstOffer(claimID{Output: anchor}) {
		return
	}
	tx := t.state.Close.Keys.HTLCTx(*s.Terms, s.OutPoint, t.snap.Us.Delay)
	tx.AddTxIn(&wire.TxIn{PreviousOutPoint: anchor, Sequence: replaceable})
	h := bolt3.NewHasher(tx)
	t.signHTLCs(tx, h, s)
	tx.TxIn[1].Witness = t.anchorWitness(d, h, 1)
	t.broadcast(tx)
	t.outbidLater(t.purseFor(s), bolt3.AnchorAmount, bolt3.TxBaseWeight+s.weight()+inputWeight(1, d.anchor))
}

// outbidLater notes what a purse's transaction has to replace, if a coin comes after all.
func (t *turn) outbidLater(p purse, fee ln.Sat, weight ln.Weight) {
	id := t.batchID(p)
	if b := t.state.Bids[id]; b.Fee < fee {
		b.Fee, b.Weight = fee, weight
		t.state.Bids[id] = b
	}
}
