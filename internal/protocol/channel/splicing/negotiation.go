package splicing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/splice"
)

// initiatorWeight is what the side that starts a standard splice pays for besides its own share.
func (sp *Splicer) initiatorWeight() ln.Weight {
	const weight, margin = bolt3.TxBaseWeight + splice.ChannelWeight, 4
	if sp.terms.Profile().Has(commitments.OverweighsFundingInput) {
		return weight + margin
	}
	return weight
}

// negotiation is the making of one standard candidate, from splice_init or tx_init_rbf until we sign.
type negotiation struct {
	sp        *Splicer
	initiator bool
	rate      ln.FeeRate
	lockTime  uint32
	// share is what we bring, to carry out request.
	share   splice.Share
	request uint64
	// funding is the new one, once both sides have spoken.
	funding base.FundingOutput
	// builder is nil until the initiator has its answer.
	builder *splice.Builder
	// The peer has taken so many turns since it began.
	began time.Time
	turns int
}

// contribute puts in our request, which may be nil, if we can afford it.
func (n *negotiation) contribute(r *request, common ln.Weight) error {
	sp := n.sp
	if !as[*standardSplice](sp).mayJoin(r) {
		r = nil
	}
	share, err := r.share(n.rate, common)
	if err != nil {
		return err
	}
	if err := sp.checkOwnDelta(share.Delta, sp.commits.Newest(), false); err != nil {
		if r != nil && sp.couldAfford(r.Amount, share.Fee, false) == nil {
			return fmt.Errorf("%w for the payments in flight: %w", errPassing, err)
		}
		return err
	}
	n.share = share
	if r != nil {
		n.request = r.ID
	}
	return nil
}

// begin opens a standard splice, or a replacement within it. That keeps the first candidate's keys.
func (n *negotiation) begin() {
	s := as[*standardSplice](n.sp)
	if last := s.last(); last != nil {
		n.funding = base.FundingOutput{Funding: commitments.Funding{KeyIndex: last.KeyIndex, LocalKey: last.LocalKey, RemoteKey: last.RemoteKey}, Since: last.Since}
	} else {
		n.funding, s = base.NewFunding(n.sp.node, n.sp.commits, n.sp.host.Serial()), cmp.Or(s, newStandardSplice(n.sp))
	}
	n.began, s.negotiation, n.sp.splice = n.sp.node.Now, n, s
}

func (n *negotiation) propose() {
	if sp, confirmed := n.sp, n.sp.needsConfirmedCoins(); sp.splice.candidateCount() > 0 {
		sp.send(&lnwire.TxInitRBF{On: sp.host.On(), LockTime: n.lockTime, FeeRate: n.rate, Contribution: new(n.share.Delta), RequireConfirmed: confirmed})
	} else {
		sp.send(&lnwire.SpliceInit{On: sp.host.On(), Contribution: n.share.Delta, FeeRate: n.rate, LockTime: n.lockTime, FundingKey: n.funding.LocalKey, RequireConfirmed: confirmed})
	}
}

// build takes the peer's contribution, and queues our inputs and outputs. A replacement has no key.
func (n *negotiation) build(delta ln.Sat, key *curve.Point) error {
	sp, f := n.sp, &n.funding
	as[*standardSplice](sp).dropSpare()
	if key != nil {
		if !curve.Valid(*key) {
			return errors.New("the funding key is not on the curve")
		}
		f.RemoteKey = *key
	}
	f.Stake, f.Capacity = sp.standardStake(n.share.Delta, delta), sp.host.Funding().Capacity+n.share.Delta+delta
	if err := cmp.Or(sp.checkStake(f.Stake), sp.checkOpenerStays(f), n.checkSize(delta)); err != nil {
		return err
	}
	n.builder = splice.NewBuilder(sp.host.On().ID, n.initiator, sp.host.Funding().OutPoint, sp.host.Funding().TxOut())
	if n.initiator {
		n.builder.AddShared()
	}
	for _, coin := range n.share.Coins {
		if err := n.builder.AddInput(sp.purse.Parents[slices.Index(sp.purse.Coins, coin)], coin.OutPoint.Index); err != nil {
			return err
		}
	}
	if n.initiator {
		n.builder.AddOutput(f.TxOut())
	}
	for _, out := range n.share.Outputs {
		n.builder.AddOutput(out)
	}
	return nil
}

// CheckSize holds the peer's contribution to our bounds, unless it only pays for an empty replacement. Nothing else ends a withdrawn splice.
func (n *negotiation) checkSize(delta ln.Sat) error {
	if !n.initiator && n.sp.splice.candidateCount() > 0 && delta < 0 && -delta <= n.rate.Fee(n.sp.initiatorWeight()) {
		return nil
	}
	return n.sp.node.Accept.CheckSize(n.funding.Capacity, delta)
}

func (n *negotiation) takeTurn() {
	if m := n.builder.Turn(); m != nil {
		n.sp.send(m)
	}
	// A round trip for each input and output may not fit the pause. BOLT 2 lets another implementation object to
	// getting them all at once, so it does only if the splice would fail otherwise, and when it is only answering.
	if n.sp.host.Conn().Init.Has(lnwire.Settlements) || n.initiator && !n.hasTimeFor(n.builder.Queued()+signingTurns) {
		n.sp.send(n.builder.Ahead()...)
	}
}

// signingTurns is the time that signing takes, in turns.
const signingTurns = 2

// hasTimeFor reports whether the pause holds more turns, at the pace so far.
func (n *negotiation) hasTimeFor(turns int) bool {
	now := n.sp.node.Now
	return now.Add(now.Sub(n.began) * time.Duration(turns) / time.Duration(n.turns)).Before(n.sp.pause.Deadline())
}
