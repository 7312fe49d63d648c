package channel

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/splice"
)

// initiatorWeight is what the side that starts a standard splice pays for besides its own share.
const initiatorWeight = bolt3.TxBaseWeight + splice.ChannelWeight

// negotiation is the making of one standard candidate, from splice_init or tx_init_rbf until we sign.
type negotiation struct {
	c         *Channel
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
	c := n.c
	if !as[*standardSplice](c).mayJoin(r) {
		r = nil
	}
	share, err := r.share(n.rate, common)
	if err != nil {
		return err
	}
	if err := c.checkOwnDelta(share.Delta, c.commits.Newest(), false); err != nil {
		if r != nil && c.couldAfford(r.Amount, share.Fee, false) == nil {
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
	s := as[*standardSplice](n.c)
	if last := s.last(); last != nil {
		n.funding = base.FundingOutput{Funding: commitments.Funding{KeyIndex: last.KeyIndex, LocalKey: last.LocalKey, RemoteKey: last.RemoteKey}, Since: last.Since}
	} else {
		n.funding, s = n.c.newFunding(), newStandardSplice(n.c)
	}
	n.began, s.negotiation, n.c.splice = n.c.env.Now, n, s
}

func (n *negotiation) propose() {
	if c := n.c; c.splice.candidateCount() > 0 {
		c.send(&lnwire.TxInitRBF{On: c.on(), LockTime: n.lockTime, FeeRate: n.rate, Contribution: new(n.share.Delta)})
	} else {
		c.send(&lnwire.SpliceInit{On: c.on(), Contribution: n.share.Delta, FeeRate: n.rate, LockTime: n.lockTime, FundingKey: n.funding.LocalKey})
	}
}

// build takes the peer's contribution, and queues our inputs and outputs. A replacement has no key.
func (n *negotiation) build(delta ln.Sat, key *curve.Point) error {
	c, f := n.c, &n.funding
	if key != nil {
		if !curve.Valid(*key) {
			return errors.New("the funding key is not on the curve")
		}
		f.RemoteKey = *key
	}
	f.Stake, f.Capacity = c.standardStake(n.share.Delta, delta), c.Funding.Capacity+n.share.Delta+delta
	if err := cmp.Or(c.commits.CheckStake(f.Stake), c.checkOpenerStays(f), n.checkSize(delta)); err != nil {
		return err
	}
	n.builder = splice.NewBuilder(c.ID, n.initiator, c.Funding.OutPoint, c.Funding.TxOut())
	if n.initiator {
		n.builder.AddShared()
	}
	for _, coin := range n.share.Coins {
		if err := n.builder.AddInput(c.Purse.Parents[slices.Index(c.Purse.Coins, coin)], coin.OutPoint.Index); err != nil {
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
	if !n.initiator && n.c.splice.candidateCount() > 0 && delta < 0 && -delta <= n.rate.Fee(initiatorWeight) {
		return nil
	}
	return n.c.env.Accept.CheckSize(n.funding.Capacity, delta)
}

func (n *negotiation) takeTurn() {
	n.turns++
	if m := n.builder.Turn(); m != nil {
		n.c.send(m)
	}
	// A round trip for each input and output may not fit the pause. BOLT 2 lets another implementation object to
	// getting them all at once, so it does only if the splice would fail otherwise, and when it is only answering.
	if n.c.session.conn.Init.Has(lnwire.Settlements) || n.initiator && !n.hasTimeFor(n.builder.Queued()+signingTurns) {
		n.c.send(n.builder.Ahead()...)
	}
}

// signingTurns is the time that signing takes, in turns.
const signingTurns = 2

// hasTimeFor reports whether the pause holds more turns, at the pace so far.
func (n *negotiation) hasTimeFor(turns int) bool {
	now := n.c.env.Now
	return now.Add(now.Sub(n.began) * time.Duration(turns) / time.Duration(n.turns)).Before(n.c.pause.Deadline())
}
