package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/sweep"
)

// claimWithoutCoins falls back on what the channel itself can pay, for those of a lease's spends that no coin pays
// for. A coin comes first because it pays the market's rate, and can be raised. It returns the received HTLCs that
// lack both a prepaid transaction and the coin that they were worth. part has the spends of a batch that has left the others out.
func (t *pass) claimWithoutCoins(p lease, spends, part []spend) (unpaid []spend) {
	if t.state.Unread != nil { // the prepaid transactions went with the lost state
		return nil
	}
	d := t.draft(t.state.Close.Funding, &t.snap.Ours)
	denied := t.denied(p)
	unfunded := denied || !slices.Contains(t.inUse, p)
	var sent bid
	for _, s := range spends {
		at := slices.IndexFunc(d.htlcs, func(h bolt3.HTLCOutput) bool { return h.Sig == s.Sig })
		switch sig, worth := d.htlcs[at].PrepaidSig, t.worth(s.Amount, s.Weight()); {
		case slices.Contains(part, s):
		case sig != 0 && (unfunded || !worth) && !t.spurns(s) && !t.onlyReveals(s, s.Terms.Fee):
			t.claimPrepaid(s, sig)
			sent.Fee, sent.Weight = sent.Fee+s.Terms.Fee, sent.Weight+bolt3.TxBaseWeight+s.Weight()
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

func (t *pass) fairPrepaid() ln.Sat {
	return prepaidMargin * max(t.FeeRate, t.doubted(), feebump.CalmRate).Fee(bolt3.FixedKeys.SuccessWeight())
}

// spurns reports whether a prepaid transaction, whose fee the peer may have chosen, must wait for the last blocks.
func (t *pass) spurns(s spend) bool {
	return t.KeepsReserve && s.Terms.Fee > t.fairPrepaid() && s.Deadline-t.Height > lastBlocks
}

// claimPrepaid publishes the transaction that takes its fee from the HTLC. sig is the index of the peer's signature.
func (t *pass) claimPrepaid(s spend, sig int) {
	if !t.firstOffer(claimID{Output: s.OutPoint}) {
		return
	}
	peers := t.snap.Fundings[t.state.Close.Funding].Sigs.HTLCs[sig]
	t.broadcast(t.secondStage().Prepaid(t.cfg.Curve, sweep.HTLC{Claim: s.claim(), Terms: *s.Terms, PeersSignature: peers}))
}

// claimWithAnchor is the last resort, against a peer that signs nothing prepaid. All of our anchor goes to
// the fee, which is enough to relay the claim of one received HTLC.
func (t *pass) claimWithAnchor(s spend) {
	anchor, _ := t.draft(t.state.Close.Funding, &t.snap.Ours).anchorClaim()
	if !t.firstOffer(claimID{Output: anchor.OutPoint}) {
		return
	}
	htlcs := t.presigned(s)
	tx := t.secondStage().Batch(htlcs...)
	sweep.AddInput(tx, anchor.OutPoint)
	h := bolt3.NewHasher(tx)
	sweep.SignBatch(t.cfg.Curve, tx, h, htlcs...)
	sweep.Sign(t.cfg.Curve, tx, h, 1, anchor)
	t.broadcast(tx)
	t.outbidLater(t.leaseFor(s), bolt3.AnchorAmount, bolt3.TxBaseWeight+s.Weight()+anchor.Weight())
}

// outbidLater notes what a lease's transaction has to replace, if a coin comes after all.
func (t *pass) outbidLater(p lease, fee ln.Sat, weight ln.Weight) {
	id := t.batchID(p)
	if b := t.state.Bids[id]; b.Fee < fee {
		b.Fee, b.Weight = fee, weight
		t.state.Bids[id] = b
	}
}
