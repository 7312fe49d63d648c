package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/ln"
)

// publish works to get a close confirmed, while none is.
func (t *turn) publish() {
	if t.Hold || t.state.Behind {
		t.keepPurses()
		return
	}
	t.keepPurses(purse{Use: forAnchor})
	// These exclude each other. The newest goes first, as the likeliest to be in the mempool.
	for i, f := range slices.Backward(t.snap.Fundings) {
		if f.Sigs == nil || !t.possible(i) {
			continue
		}
		ours := t.draft(i, &t.snap.Ours)
		if t.firstOffer(claimID{Output: f.OutPoint}) {
			t.broadcast(ours.tx)
		}
		if t.snap.Sweep == nil {
			continue
		}
		t.bump(i, ours)
		// If a commitment of the peer's got to the mempool first, ours cannot replace it.
		if t.stake(quote{}).limit > 0 {
			t.look()
			for n := range t.snap.Theirs {
				t.bump(i, t.draft(i, &t.snap.Theirs[n]))
			}
			t.bumpParked(i)
		}
	}
}

// stake adds the HTLCs that wait for the close. Any commitment decides them, whether it holds them or not.
func (t *turn) stake(q quote) quote {
	for i := range t.snap.HTLCs {
		h := &t.snap.HTLCs[i]
		if h.Offered == (t.state.HTLCs[i].Preimage == nil) && !t.isDust(h) && t.worth(h.Amount.Sat(), htlcWeight) {
			q.add(h.Amount.Sat(), h.deadline()-commitmentLead, t.Height)
		}
	}
	return q
}

func (t *turn) firstOffer(id claimID) bool {
	first := !t.offered[id]
	t.offered[id] = true
	return first
}

// possible reports whether no confirmed funding has replaced this one, or taken its place.
func (t *turn) possible(funding int) bool {
	f := &t.snap.Fundings[funding]
	for i, other := range t.snap.Fundings {
		rival := i != funding && other.Spends == f.Spends && f.Spends != wire.OutPoint{}
		if t.state.ConfirmedAt[i] != 0 && (rival || other.Spends == f.OutPoint) {
			return false
		}
	}
	return true
}

// bump pays for a commitment through our anchor, if its own fee is not enough.
func (t *turn) bump(funding int, d *draft) {
	index := paying(d.tx, d.anchor)
	if index < 0 {
		return
	}
	q := t.stake(quote{
		id:           claimID{Output: wire.OutPoint{Hash: d.id, Index: uint32(index)}, Purse: purse{Use: forAnchor}},
		weight:       bolt3.TxBaseWeight + inputWeight(1, d.anchor) + bolt3.OutputWeight(t.snap.Sweep),
		parentWeight: d.weight,
		parentFee:    d.fee,
	})
	unconfirmed, atStake := t.state.ConfirmedAt[funding] == 0, q.limit > 0
	if !atStake && unconfirmed {
		return // it can wait for whoever published the splice
	}
	if f := &t.snap.Fundings[funding]; unconfirmed {
		// A settlement can be 100 times our size. Paying part of what it lacks would buy nothing.
		if lacks := t.FeeRate.Fee(f.Weight) - f.Fee; lacks > q.limit {
			t.outpriced = t.outpriced || q.pressing
		} else if lacks > 0 {
			q.arrears = lacks
		}
	}
	if atStake {
		q.add(d.balance, noDeadline, t.Height)
		t.outpriced = t.outpriced || q.pressing && t.FeeRate > q.parentRate() && !t.affordable(q)
	} else {
		q.limit = t.patientFee(q.id.Output, d.balance, q.weightWith(1)+q.parentWeight)
		// With nothing at stake, another close can wait for whoever published it, and ours is kept out meanwhile.
		if t.FeeRate > q.parentRate() && t.affordable(q) {
			if t.look(); t.Unseen || t.parked[funding] != nil {
				return
			}
		}
	}

	tx := &wire.MsgTx{Version: txVersion, TxIn: []*wire.TxIn{{PreviousOutPoint: q.id.Output, Sequence: replaceable}}}
	if h := t.fund(tx, q, bolt3.AnchorAmount); h != nil {
		tx.TxIn[0].Witness = t.anchorWitness(d, h, 0)
		t.broadcast(tx)
	}
}

func (t *turn) anchorWitness(d *draft, h *bolt3.Hasher, input int) wire.TxWitness {
	sig := t.sign(d.fundingKey, h, input, d.anchor, bolt3.AnchorAmount)
	return wire.TxWitness{bolt3.WitnessSignature(sig, txscript.SigHashAll), d.anchor}
}

const (
	txVersion   = 2
	replaceable = wire.MaxTxInSequenceNum - 2
)

// inputWeight is the weight of an input whose witness holds some signatures and the given items.
func inputWeight(signatures int, items ...[]byte) ln.Weight {
	return bolt3.InputWeight + ln.Weight(signatures)*bolt3.SignatureWeight + ln.Weight(wire.TxWitness(items).SerializeSize())
}
