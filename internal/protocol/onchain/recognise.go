package onchain

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
)

// recognise works out what spent a funding, and which of its outputs to watch.
//
// The peer's commitments are read by their scripts and not rebuilt. Scripts do not depend on the
// funding or the balances, so one list of HTLCs serves every candidate, past or present.
func (c *Monitor) recognise(funding int, tx *chain.Tx, height int32) {
	s, closed := c.snap, &c.state.Close
	*closed = closing{TxID: tx.ID, Height: height, Funding: funding}
	number, isCommitment := bolt3.Number(tx.MsgTx, &s.Us, &s.Them, s.WeOpened)
	switch {
	case isCommitment:
		closed.Number = number
		r := &reading{Monitor: c, tx: tx, taken: make([]bool, len(tx.TxOut))}
		closed.Kind = r.commitment()
	case isMutual(tx.MsgTx):
		closed.Kind = Mutual
	default:
		closed.Kind = Lost
	}
	if closed.Kind == Unknown || closed.Kind == Lost {
		// Our signature is on something that we do not remember. That stays true after a reorg.
		c.MarkBehind()
	}
}

// isMutual tells a cooperative close from a splice, which never has that sequence.
func isMutual(tx *wire.MsgTx) bool {
	return len(tx.TxIn) == 1 && tx.TxIn[0].Sequence == wire.MaxTxInSequenceNum
}

// reading goes through the outputs of a confirmed commitment.
type reading struct {
	*Monitor
	tx    *chain.Tx
	taken []bool // by output
}

func (r *reading) commitment() Kind {
	s, closed := r.snap, &r.state.Close
	r.deriveOurs(r.tx.MsgTx, closed.Number)
	paysUsLater := r.takeScript(closed.Keys.DelayedScript(s.Us.Delay), roleOurDelayed)
	if d := r.draft(closed.Funding, &s.Ours); d.id == r.tx.ID && s.Fundings[closed.Funding].Sigs != nil {
		r.tryFixedKeys(func(k *bolt3.Keys) bool { return k.Scheme == bolt3.SchemeOf(s.Ours.Point) })
		for _, h := range d.htlcs {
			o := r.takeHTLC(int(h.Output), s.HTLCs[h.HTLC].terms(true))
			o.HTLC, o.Sig = h.HTLC, h.Sig
		}
		return Ours
	}
	if toPeer := paying(r.tx.MsgTx, bolt3.RemoteScript(s.Them.Payment)); paysUsLater || toPeer >= 0 {
		if toPeer >= 0 {
			r.taken[toPeer] = true // so that the rest are HTLCs
		}
		r.takeRest() // ours, but from a state that this disk never had
		r.keepUnread(r.tx, closed.Height, true)
		return Unknown
	}

	r.takeScript(r.toRemote, roleToRemote)
	if secret, revoked := s.Revocations.Secret(closed.Number); revoked {
		r.deriveTheirs(s.revokedPoint(closed.Number, secret))
		r.takeScript(closed.Keys.DelayedScript(s.Them.Delay), roleTheirDelayed)
		all := make([]int, len(s.HTLCs))
		for i := range all {
			all[i] = i
		}
		r.takeLive(all)
		r.beginSearch()
		r.takeRest()
		return Revoked
	}
	for _, theirs := range s.Theirs {
		if theirs.Number == closed.Number {
			r.deriveTheirs(theirs.Point)
			r.takeLive(slices.Clone(theirs.HTLCs))
			return Theirs
		}
	}
	r.takeRest()
	r.keepUnread(r.tx, closed.Height, false)
	return Unknown
}

func (r *reading) deriveTheirs(point curve.Point) {
	r.state.Close.Point = point
	r.state.Close.Keys = bolt3.DeriveKeys(r.cfg.Curve, &r.snap.Them.Basepoints, &r.snap.Us.Basepoints, point)
}

func (r *reading) take(index int, as role) *output {
	r.taken[index] = true
	return r.watch(r.tx, index, r.state.Close.Height, as)
}

func (r *reading) takeScript(witnessScript []byte, as role) (found bool) {
	index := paying(r.tx.MsgTx, witnessScript)
	if index >= 0 {
		r.take(index, as)
	}
	return index >= 0
}

func (r *reading) takeHTLC(index int, terms bolt3.HTLC) *output {
	o := r.take(index, roleHTLC)
	o.Terms = &terms
	return o
}

// htlcFinder returns a function that lists the outputs, not yet taken, with an HTLC's script.
func (r *reading) htlcFinder() func(bolt3.HTLC) []int {
	byScript := map[string][]int{}
	for i, out := range r.tx.TxOut {
		byScript[string(out.PkScript)] = append(byScript[string(out.PkScript)], i)
	}
	return func(h bolt3.HTLC) []int {
		found := byScript[string(bolt3.ScriptOutput(r.state.Close.Keys.HTLCScript(h)))]
		return slices.DeleteFunc(slices.Clone(found), func(i int) bool { return r.taken[i] })
	}
}

// takeLive finds the outputs of the snapshot's HTLCs with the given indexes, which it reorders.
func (r *reading) takeLive(htlcs []int) {
	// Outputs that look alike are in the order in which they can time out. To mix them up would leave us the one that goes first.
	slices.SortStableFunc(htlcs, func(i, j int) int {
		a, b := r.snap.HTLCs[i].terms(false), r.snap.HTLCs[j].terms(false)
		return cmp.Or(cmp.Compare(a.Expiry, b.Expiry), cmp.Compare(a.TimeoutSequence(), b.TimeoutSequence()))
	})
	find := r.htlcFinder()
	for _, i := range htlcs {
		terms := r.snap.HTLCs[i].terms(false)
		for _, index := range find(terms) {
			if ln.Sat(r.tx.TxOut[index].Value) == terms.Amount.Sat() {
				r.takeHTLC(index, terms).HTLC = i
				break
			}
		}
	}
}

// rest lists the outputs that are neither taken nor anchors.
func (r *reading) rest() (indexes []int) {
	for i, out := range r.tx.TxOut {
		if !r.taken[i] && ln.Sat(out.Value) > bolt3.AnchorAmount {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// takeRest watches the outputs that we cannot spend. Their spends may still reveal a preimage or,
// on a revoked commitment, make an output that we can punish.
func (r *reading) takeRest() {
	for _, i := range r.rest() {
		r.take(i, roleOther)
	}
}
