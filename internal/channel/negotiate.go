package channel

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/splice"
)

// initiatorWeight is what the side that starts a standard splice pays for besides its own share.
const initiatorWeight = commit.TxBaseWeight + splice.ChannelWeight

// negotiation is a standard splice or replacement, from splice_init or tx_init_rbf until we sign.
type negotiation struct {
	initiator bool
	// funding is the new one, once both sides have spoken.
	funding  funding
	rate     ln.FeeRate
	lockTime uint32
	share    splice.Share
	request  uint64
	// builder is nil until the initiator has its answer.
	builder *splice.Builder
}

// direct returns our request if it is one for a standard splice.
func (c *Channel) direct() *request {
	if c.settling() != nil {
		return nil
	}
	return c.Request
}

// cannotSplice says why no standard splice, or replacement, can be negotiated now.
func (c *Channel) cannotSplice(replace bool) error {
	switch {
	case c.Closing.Wanted && (!replace || c.session.shutdownGot):
		return errors.New("the channel is closing")
	case c.Part != nil:
		return errors.New("the channel is in a settlement")
	case replace != (len(c.Candidates) > 0):
		return errors.New("a splice needs no other to be open, and a replacement needs one")
	case c.LockSent != (chainhash.Hash{}) || c.LockGot != (chainhash.Hash{}) || c.unfinished() != nil:
		return errors.New("the open splice is being signed or locked")
	case len(c.Candidates) >= maxCandidates:
		return errors.New("too many replacements are open")
	case replace && c.env.Ledger.Fate(c.likeliest().OutPoint.Hash).ConfirmedAt != 0:
		return errors.New("the splice is in a block")
	}
	return nil
}

// plan returns the negotiation that we want to start, or nil. What cannot be done is failed here,
// before anything is paused.
func (c *Channel) plan() *negotiation {
	r := c.direct()
	n := &negotiation{initiator: true, lockTime: uint32(c.env.Height)}
	var err error
	switch {
	case c.bump != nil && c.unfinished() == nil:
		n.rate, err = c.bump.rate, c.cannotSplice(true)
		if err == nil && n.rate < splice.ReplacingFeeRate(c.lastStandard().Standard.FeeRate) {
			err = errors.New("the peer has replaced the splice first")
		}
	case r != nil && r.Mode == op.SpliceNow && c.cannotSplice(false) == nil:
		n.rate = max(cmp.Or(r.FeeRate, c.env.FeeRate), ln.MinFeeRate)
	case r != nil && r.Mode == op.SpliceJoin && !c.carries(anyCandidate):
		// The peer will not wait for our wallet, so fetch coins now, with room for a higher rate.
		if _, err = c.share(r, 2*c.env.FeeRate, 0); errors.Is(err, errNoCoins) {
			c.giveUp(err.Error())
		} else if errors.Is(err, errPassing) {
			c.hinder(err.Error())
		}
		return nil
	default:
		return nil
	}
	if err == nil {
		err = c.contribute(n, r, initiatorWeight)
	}
	if err == nil {
		return n
	}
	if errors.Is(err, errPassing) && c.bump == nil {
		c.hinder(err.Error())
	} else if !errors.Is(err, errWaiting) {
		c.giveUp(err.Error())
	}
	return nil
}

// contribute puts our request in a negotiation, if we can afford it.
func (c *Channel) contribute(n *negotiation, r *request, common ln.Weight) error {
	share, err := c.share(r, n.rate, common)
	if err == nil {
		err = c.checkOwnDelta(share.Delta, c.commits.Newest(), false)
		if err != nil && r != nil && c.couldAfford(r.Amount, share.Fee, false) == nil {
			err = fmt.Errorf("%w for the payments in flight: %w", errPassing, err)
		}
	}
	if err == nil {
		if n.share = share; r != nil {
			n.request = r.ID
		}
	}
	return err
}

// checkOwnDelta allows for other nodes, which want the reserve even of a side that adds money.
func (c *Channel) checkOwnDelta(delta ln.Sat, v commitments.View, inSettlement bool) error {
	s := c.ownStake(delta, inSettlement)
	if delta > 0 && !inSettlement && c.peerMovesReserves() && v.Ours.Sat()+delta < s.LocalReserve {
		return fmt.Errorf("our balance would still be below its reserve of %d sat", s.LocalReserve)
	}
	return c.commits.CheckStakeIn(v, s)
}

// ownStake is that of a splice to which the peer adds nothing.
func (c *Channel) ownStake(delta ln.Sat, inSettlement bool) stake {
	if inSettlement {
		return stake{LocalDelta: delta, LocalReserve: c.Funding.Stake.LocalReserve, RemoteReserve: c.Funding.Stake.RemoteReserve}
	}
	return c.standardStake(delta, 0)
}

// peerMovesReserves reports whether the peer is of another implementation. Offline that is not known.
func (c *Channel) peerMovesReserves() bool {
	return c.session != nil && !c.session.conn.Init.Has(lnwire.Settlements)
}

// standardStake sets the reserves of a standard splice. Some nodes move them to 1% of the new capacity
// and some keep the old ones, so we keep the higher and hold the peer to the lower.
func (c *Channel) standardStake(local, remote ln.Sat) stake {
	percent := max((c.Funding.Capacity+local+remote)/100, c.Local.DustLimit, c.Remote.DustLimit)
	s := stake{LocalDelta: local, RemoteDelta: remote, LocalReserve: c.Local.Reserve, RemoteReserve: c.Remote.Reserve}
	if c.peerMovesReserves() {
		s.LocalReserve, s.RemoteReserve = max(percent, s.LocalReserve), min(percent, s.RemoteReserve)
	}
	return s
}

// giveUp fails the bump that we were trying, or else the request.
func (c *Channel) giveUp(reason string) {
	if c.bump != nil {
		c.endBump(op.Errorf(op.Rejected, "the splice was not replaced: %s", reason))
	} else if c.direct() != nil && !c.carries(anyCandidate) {
		c.finishRequest(op.SpliceFailed, reason)
	}
}

// advanceStandard asks for quiet when we have something to negotiate, and speaks once it has it.
func (c *Channel) advanceStandard() (wake time.Time) {
	s := c.session
	if s.attempt != nil || s.negotiation != nil {
		return wake
	}
	if !s.pause.on() && !s.abortSent && c.plan() != nil {
		if ok, at := c.rested(); !ok {
			return at
		}
		c.beginTry()
	}
	c.sendStfu()
	if p := &s.pause; p.ours && p.quiet && p.peerQuiet && c.commits.Settled() && c.unfinished() == nil {
		if s.negotiation = c.plan(); s.negotiation != nil {
			c.propose(s.negotiation)
		} else {
			c.sendAbort("the splice is no longer wanted")
		}
	}
	return wake
}

func (c *Channel) beginTry() {
	var tries *int
	if c.bump != nil {
		tries = &c.bump.tries
	} else {
		tries = &c.Request.Tries
		c.changed()
	}
	if *tries++; *tries > maxTries {
		c.giveUp(fmt.Sprintf("the peer did not finish in %d pauses of under 2 s", maxTries))
		return
	}
	c.beginPause().ours = true
}

// nextFunding returns our half of the new funding. Replacements keep the first candidate's keys.
func (c *Channel) nextFunding() funding {
	if last := c.lastStandard(); last != nil {
		return funding{Funding: commitments.Funding{KeyIndex: last.KeyIndex, LocalKey: last.LocalKey, RemoteKey: last.RemoteKey}, Since: last.Since}
	}
	return c.newFunding()
}

func (c *Channel) propose(n *negotiation) {
	n.funding = c.nextFunding()
	if len(c.Candidates) > 0 {
		c.send(&lnwire.TxInitRBF{On: c.on(), LockTime: n.lockTime, FeeRate: n.rate, Contribution: new(n.share.Delta)})
	} else {
		c.send(&lnwire.SpliceInit{On: c.on(), Contribution: n.share.Delta, FeeRate: n.rate, LockTime: n.lockTime, FundingKey: n.funding.LocalKey})
	}
}

func orZero(amount *ln.Sat) ln.Sat { return *cmp.Or(amount, new(ln.Sat)) }

// receiveStandard handles quiescence and the messages of a standard splice up to tx_complete.
func (c *Channel) receiveStandard(m lnwire.Message) error {
	s := c.session
	switch m := m.(type) {
	case *lnwire.Stfu:
		return c.receiveStfu(m)
	case *lnwire.TxAbort:
		c.receiveAbort(m)
		return nil
	}
	if s.abortSent {
		return nil
	}
	n, replacing := s.negotiation, len(c.Candidates) > 0
	answer := n != nil && n.builder == nil
	var err error
	switch m := m.(type) {
	case *lnwire.SpliceInit:
		return c.receiveProposal(&negotiation{rate: m.FeeRate, lockTime: m.LockTime}, m.Contribution, &m.FundingKey)
	case *lnwire.TxInitRBF:
		return c.receiveProposal(&negotiation{rate: m.FeeRate, lockTime: m.LockTime}, orZero(m.Contribution), nil)
	case *lnwire.SpliceAck:
		if !answer || replacing {
			return errors.New("splice_ack in answer to nothing")
		}
		err = c.beginTurns(m.Contribution, &m.FundingKey)
	case *lnwire.TxAckRBF:
		if !answer || !replacing {
			return errors.New("tx_ack_rbf in answer to nothing")
		}
		err = c.beginTurns(orZero(m.Contribution), nil)
	default:
		if n == nil || answer {
			return fmt.Errorf("unexpected %v", m.Type())
		}
		err = n.builder.Receive(m)
	}
	if err == nil {
		err = c.takeTurn()
	}
	if err != nil {
		c.failNegotiation(err.Error())
	}
	return nil
}

// receiveProposal answers splice_init, or tx_init_rbf if there is no key. It refuses with tx_abort
// wherever it may, because a peer that is disconnected only tries again.
func (c *Channel) receiveProposal(n *negotiation, delta ln.Sat, key *curve.Point) error {
	s := c.session
	c.sendStfu()
	if p := s.pause; !p.quiet || !p.peerQuiet || p.ours || s.attempt != nil || s.negotiation != nil || !c.commits.Settled() {
		return errors.New("a splice was proposed on a channel that is not quiet for it")
	}
	if err := c.consider(n, key == nil); err != nil {
		c.sendAbort(err.Error())
		return nil
	}
	n.funding, s.negotiation = c.nextFunding(), n
	if err := c.beginTurns(delta, key); err != nil {
		c.abortNegotiation(err.Error())
	} else if key == nil {
		c.send(&lnwire.TxAckRBF{On: c.on(), Contribution: new(n.share.Delta)})
	} else {
		c.send(&lnwire.SpliceAck{On: c.on(), Contribution: n.share.Delta, FundingKey: n.funding.LocalKey})
	}
	return nil
}

// consider decides whether to take part in the peer's proposal, and what to add to it.
func (c *Channel) consider(n *negotiation, replace bool) error {
	switch err := c.cannotSplice(replace); {
	case err != nil:
		return err
	case !replace && c.env.Accept.NoStandardSplices:
		return errors.New("we take splices only in settlements")
	case n.rate < ln.MinFeeRate || replace && n.rate < splice.NextFeeRate(c.lastStandard().Standard.FeeRate):
		return errors.New("the fee rate is too low")
	case int64(n.lockTime) > int64(c.env.Height)+maxLockAhead:
		return errors.New("the lock time is in the future")
	}
	if r := c.direct(); r != nil {
		// What we put in an earlier candidate is carried over, or the replacement is refused.
		if err := c.contribute(n, r, 0); err != nil && c.carries(anyCandidate) {
			return fmt.Errorf("our contribution cannot follow: %w", err)
		}
	}
	return nil
}

// beginTurns takes the peer's contribution, and queues our inputs and outputs.
func (c *Channel) beginTurns(delta ln.Sat, key *curve.Point) error {
	n := c.session.negotiation
	f := &n.funding
	if key != nil {
		if f.RemoteKey = *key; !curve.Valid(*key) {
			return errors.New("the funding key is not on the curve")
		}
	}
	f.Stake, f.Capacity = c.standardStake(n.share.Delta, delta), c.Funding.Capacity+n.share.Delta+delta
	if err := cmp.Or(c.commits.CheckStake(f.Stake), c.env.Accept.checkSize(f.Capacity, delta)); err != nil {
		return err
	}
	n.builder = splice.NewBuilder(c.ID, n.initiator, c.Funding.OutPoint, c.Funding.output())
	if n.initiator {
		n.builder.AddShared()
	}
	for _, coin := range n.share.Coins {
		if err := n.builder.AddInput(c.Purse.Parents[slices.Index(c.Purse.Coins, coin)], coin.OutPoint.Index); err != nil {
			return err
		}
	}
	if n.initiator {
		n.builder.AddOutput(f.output())
	}
	for _, out := range n.share.Outputs {
		n.builder.AddOutput(out)
	}
	return nil
}

func (c *Channel) takeTurn() error {
	n := c.session.negotiation
	if m := n.builder.Turn(); m != nil {
		c.send(m)
	}
	if !n.builder.Done() {
		return nil
	}
	return c.signSplice(n)
}
