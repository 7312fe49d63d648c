package onchain

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/ln"
)

// claimWithoutCoins falls back on what the channel itself can pay, for the spends whose purses the wallet
// has failed to fill. A coin comes first because it pays the market's rate, and can be raised.
func (t *turn) claimWithoutCoins(purses []purse, batches map[purse][]spend) {
	d := t.draft(t.state.Close.Funding, &t.snap.Ours)
	var unpaid []spend
	for _, p := range purses {
		if !slices.ContainsFunc(t.shortages, func(s shortage) bool { return s.purse == p }) {
			continue
		}
		var sent bid
		for _, s := range batches[p] {
			if sig := d.htlcs[s.Sig].PrepaidSig; sig != 0 {
				t.claimPrepaid(s, sig)
				sent.Fee, sent.Weight = sent.Fee+s.Terms.Fee, sent.Weight+bolt3.TxBaseWeight+s.weight()
			} else if !s.Terms.Offered {
				unpaid = append(unpaid, s)
			}
		}
		t.outbidLater(p, sent.Fee, sent.Weight)
	}
	if len(unpaid) > 0 && len(t.state.Coins) == 0 {
		t.claimWithAnchor(d, slices.MaxFunc(unpaid, func(a, b spend) int { return cmp.Compare(a.Amount, b.Amount) }))
	}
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
func (t *turn) claimWithAnchor(d *draft, s spend) {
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
	id := claimID{Output: wire.OutPoint{Hash: t.state.Close.TxID}, Purse: p}
	if b := t.state.Bids[id]; b.Fee < fee {
		b.Fee, b.Weight = fee, weight
		t.state.Bids[id] = b
	}
}
