package onchain

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/ln"
)

// Outcome is the end of an HTLC that we offered.
type Outcome struct {
	ID     uint64
	Origin []byte
	// Preimage is nil for a failure.
	Preimage *ln.Preimage
	// Uncertain marks a failure that rests on an old state: the HTLC has expired and no preimage was
	// seen, but it may have been paid in a state that we lost.
	Uncertain bool
}

const (
	// closeWeight is roughly a commitment with one HTLC, and its anchor's transaction.
	closeWeight ln.Weight = 2000
	// calmRate, 10 sat/vB, is what fees can be expected to come back to.
	calmRate ln.FeeRate = 2500
)

// report gives each offered HTLC its outcome as soon as that cannot change.
func (t *turn) report() {
	outputs := map[int]*output{}
	for i := range t.state.Outputs {
		outputs[t.state.Outputs[i].HTLC] = &t.state.Outputs[i]
	}
	for i := range t.snap.HTLCs {
		h, p := &t.snap.HTLCs[i], &t.state.HTLCs[i]
		if !h.Offered || p.Reported {
			continue
		}
		outcome := Outcome{ID: h.ID, Origin: h.Origin, Preimage: p.Preimage}
		if p.Preimage == nil {
			if !t.failed(h, outputs[i]) {
				continue
			}
			outcome.Uncertain = t.state.Behind
		}
		p.Reported = true
		t.result.Outcomes = append(t.result.Outcomes, outcome)
	}
}

// failed decides for an offered HTLC whose preimage we lack. o is its output, if it has one.
func (t *turn) failed(h *HTLC, o *output) bool {
	closed := &t.state.Close
	// While we are catching up, the preimage may be in a block that we have not read.
	overdue := t.Height >= h.deadline() && t.Height >= t.Tip
	switch {
	case closed.Kind == Unknown || closed.Kind == Lost:
		return overdue && t.final(closed.Height)
	case o == nil && t.final(closed.Height), o != nil && t.final(o.SpentAt):
		return true
	}
	// A small HTLC's budget may never buy the chain's answer. Waiting on would close the incoming
	// channel as well, which costs about as much as losing the HTLC.
	dust := t.snap.Us.Trims(h.Amount) && t.snap.Them.Trims(h.Amount)
	// A payment of ours has no such channel, and its payee could claim it once fees have fallen.
	if h.Own && calmRate.Fee(closeWeight) <= budget(h.Amount.Sat()) {
		overdue = overdue && t.Height >= h.deadline()+patience
	}
	return overdue && (dust || !t.worth(h.Amount.Sat(), closeWeight))
}

// Status is how far a close has come. A reorg can take it back.
type Status struct {
	Kind Kind
	// TxID spent Funding at Height. They are zero while Kind is Unspent.
	TxID    chainhash.Hash
	Funding wire.OutPoint
	Height  int32

	// Pending is what confirmed outputs hold that we can claim, now or later. Swept has reached the wallet.
	Pending, Swept ln.Sat
	// NeedsCoins says that a claim is held back, or pays too little, for want of wallet coins.
	NeedsCoins bool

	// Final says that the close is chain.FinalDepth deep. Candidates that do not lead to Funding are
	// then dead, and their wallet inputs are free.
	Final bool
	// Settled says that every output and HTLC is resolved to that depth too.
	Settled bool
	// Finished says that they are resolved to ForgetDepth. The Closer and its records can go.
	Finished bool
}

func (t *turn) status() Status {
	s, closed := &t.state, &t.state.Close
	status := Status{Kind: closed.Kind, TxID: closed.TxID, Height: closed.Height, NeedsCoins: len(t.shortages) > 0, Final: t.final(closed.Height)}
	if closed.Height != 0 {
		status.Funding = t.snap.Fundings[closed.Funding].OutPoint
	}
	last := closed.Height
	for i := range s.Outputs {
		o := &s.Outputs[i]
		if o.SpentAt != 0 {
			status.Swept += o.Swept
			last = max(last, o.SpentAt)
			continue
		}
		p := t.path(o)
		if p != nil {
			status.Pending += o.Amount
		}
		last = max(last, t.abandonAt(o, p))
	}
	status.Settled = t.final(last) && (closed.Kind != Lost || len(s.Outputs) > 0)
	for i, h := range t.snap.HTLCs {
		status.Settled = status.Settled && (!h.Offered || s.HTLCs[i].Reported)
	}
	status.Finished = status.Settled && closed.Kind != Lost && chain.Depth(last, t.Height) >= ForgetDepth && len(s.Coins) == 0 && s.Asking == 0
	return status
}

// abandonAt is the height from which an unspent output no longer keeps the close open.
func (t *turn) abandonAt(o *output, p *path) int32 {
	switch {
	case p != nil && t.worth(o.Amount, p.weightAlone(t.snap.Sweep)) && budget(o.Amount) >= commit.DustLimit(t.snap.Sweep):
		return noDeadline
	case p != nil:
		return p.from(o) + patience
	case o.Role == roleHTLC: // received, and we have no preimage
		return int32(o.Terms.Expiry)
	case t.state.Close.Kind == Revoked: // the peer may yet move it to where we can punish it
		return o.At + patience
	}
	return o.At
}
