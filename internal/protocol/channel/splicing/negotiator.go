package splicing

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// negotiator speaks BOLT 2's stfu, splice_init, tx_init_rbf and tx_abort on one connection. Those can come
// whatever splice is open, and only a proposal that both sides take up makes a standardSplice.
type negotiator struct {
	sp *Splicer
	// abortSent means that splice messages are stale until the peer echoes tx_abort.
	abortSent bool
	// nextEcho stops two nodes from echoing a stray tx_abort for ever. It counts pauses, since each can leave one.
	nextEcho int
	// peerLags says that the peer has refused our height as a lock time. That only guards against fee sniping.
	peerLags bool
}

// obstacle says why no standard splice, or replacement, can be negotiated now.
func (g *negotiator) obstacle(replace bool) error {
	sp := g.sp
	switch is, open := sp.host.Condition(), sp.splice.candidateCount(); {
	case is.Closing && (!replace || is.PeerShutDown):
		return errors.New("the channel is closing")
	case is.Unconfirmed:
		return errors.New("the channel's funding is not confirmed yet")
	case replace && is.ZeroConf && sp.peerMovesReserves():
		return errors.New("BOLT 2 allows no replacement on a zero-conf channel")
	case sp.part() != nil:
		return errors.New("the channel is in a settlement")
	case replace != (open > 0):
		return errors.New("a splice needs no other to be open, and a replacement needs one")
	case sp.splice.locks() != (lock{}) || as[*standardSplice](sp).unfinished() != nil:
		return errors.New("the open splice is being signed or locked")
	case open >= maxCandidates:
		return errors.New("too many replacements are open")
	}
	if k, _ := sp.likeliest(); replace && k != nil && k.fate(sp.node).ConfirmedAt != 0 {
		return errors.New("the splice is in a block")
	}
	return nil
}

// plan returns the negotiation that we want to start, or nil. What cannot be done is failed here,
// before anything is paused.
func (g *negotiator) plan() *negotiation {
	sp := g.sp
	r, s := sp.Request.direct(), as[*standardSplice](sp)
	var rate ln.FeeRate
	var err error
	switch {
	case s.bumping() && s.unfinished() == nil:
		rate, err = s.bump.rate, g.obstacle(true)
		if err == nil && s.bump.outrun(s.last()) {
			err = errors.New("the peer has replaced the splice first")
		}
	case r != nil && r.Mode == op.SpliceNow && !r.rest.pending(sp.node) && !r.awaitsPrice() && g.obstacle(false) == nil:
		rate = max(cmp.Or(r.FeeRate, sp.node.FeeRate), ln.MinFeeRate)
	case r != nil && r.Mode == op.SpliceJoin && !r.carried():
		g.prefetch(r)
		return nil
	default:
		return nil
	}
	n := &negotiation{sp: sp, initiator: true, rate: rate, lockTime: uint32(sp.node.Height)}
	if g.peerLags {
		n.lockTime = 0
	}
	if err == nil {
		restore := s.underBump(r)
		err = n.contribute(r, sp.initiatorWeight())
		restore()
		if err != nil && !errors.Is(err, errWaiting) && s.bumping() && s.bump.clears && !r.carried() {
			err = n.contribute(nil, sp.initiatorWeight()) // a new request can wait for its own splice
		}
	}
	if err == nil && s.bumping() && n.request == 0 {
		if over := CheckFee(n.share.Fee, s.bump.limit); over != nil {
			err = errors.New(over.Message)
		}
	}
	if err == nil {
		return n
	}
	if errors.Is(err, errPassing) && !s.bumping() {
		sp.Request.hinder(err.Error())
	} else if !errors.Is(err, errWaiting) {
		g.giveUp(err.Error())
	}
	return nil
}

// prefetch gets coins for a request that joins the peer's splice, since the peer will not wait for our
// wallet. It leaves room for a higher rate.
func (g *negotiator) prefetch(r *request) {
	_, err := r.share(2*g.sp.node.FeeRate, 0)
	if errors.Is(err, errNoCoins) {
		g.giveUp(err.Error())
	} else if errors.Is(err, errPassing) {
		r.hinder(err.Error())
	} else if err == nil && g.sp.Stuck() == "" {
		r.Hindered = 0
	}
}

// giveUp fails the bump that we were trying, or else the request.
func (g *negotiator) giveUp(reason string) {
	if s := as[*standardSplice](g.sp); s.bumping() {
		s.endBump(op.Errorf(op.Rejected, "the splice was not replaced: %s", reason))
	} else if r := g.sp.Request.direct(); r != nil && !r.carried() {
		r.finish(op.SpliceFailed, reason)
	}
}

// refused follows a negotiation of ours that came to nothing, for a reason that may pass.
func (g *negotiator) refused(reason string) {
	if as[*standardSplice](g.sp).bumping() {
		g.giveUp(reason)
	} else {
		g.sp.Request.direct().refused(reason)
	}
}

// warned takes a warning in answer to our proposal as its refusal. Each try costs the connection, so the next waits.
func (g *negotiator) warned(reason string) (refusal bool) {
	s, r := as[*standardSplice](g.sp), g.sp.Request.direct()
	refusal = r != nil && s.negotiating() && s.negotiation.initiator && s.negotiation.builder == nil && !s.bumping()
	if refusal {
		r.Tries = 0
		r.waitForBlock(reason)
	}
	return refusal
}

// busy reports whether the pause is in use.
func (g *negotiator) busy() bool {
	return g.sp.part().attempting() || as[*standardSplice](g.sp).negotiating()
}

// advance asks for quiet when we have something to negotiate, and speaks once it has it.
func (g *negotiator) advance() (wake time.Time) {
	sp := g.sp
	if g.busy() {
		return wake
	}
	// Nothing bounds the wait for an echo, so no caller is made to share it.
	if s := as[*standardSplice](sp); g.abortSent && s.bumping() && s.bump.ordered {
		s.endBump(op.Errorf(op.Busy, "the peer of channel %v has yet to acknowledge our tx_abort", sp.host.Alias()))
	}
	if !sp.pause.Paused() && !g.abortSent && g.plan() != nil {
		if at := sp.pause.RestsUntil(); sp.node.Now.Before(at) {
			return at
		}
		g.askForQuiet()
	}
	g.sendStfu()
	if !sp.pause.Initiator() || !sp.pause.Quiescent() || !sp.commits.Settled() || as[*standardSplice](sp).unfinished() != nil {
		return wake
	}
	if n := g.plan(); n != nil {
		n.begin()
		n.propose()
	} else {
		g.abort(errors.New("the splice is no longer wanted"))
	}
	return wake
}

// askForQuiet begins a pause, unless too many have come to nothing. A request then gets one in each block.
func (g *negotiator) askForQuiet() {
	sp := g.sp
	s := as[*standardSplice](sp)
	switch slow := sp.checkLink(); {
	case s.bumping() && s.bump.tries >= maxTries:
		g.giveUp(fmt.Sprintf("it did not finish in %d pauses of under 2 s: the peer or the link is too slow", maxTries))
	case s.bumping():
		s.bump.tries++
		sp.pause.Ask(sp.node.Clock())
	case slow != nil:
		sp.Request.waitForBlock(slow.Message)
	case sp.Request.Tries >= maxTries:
		sp.Request.Tries = maxTries - 1
		sp.Request.waitForBlock("it has not finished in a pause of 2 s; if that lasts, " + sp.wayRound())
	default:
		sp.Request.Tries++
		sp.pause.Ask(sp.node.Clock())
	}
}

// sendStfu goes quiet as BOLT 2 does: only once our updates are in both commitments. We must also have
// signed for the peer's, or Core Lightning hangs up.
func (g *negotiator) sendStfu() {
	switch sp := g.sp; {
	case !sp.pause.Paused() || sp.pause.Quiet():
	case !sp.commits.OwnCommitted():
		sp.host.Hurry()
	default:
		sp.pause.GoQuiet(sp.node.Clock())
		sp.send(&lnwire.Stfu{On: sp.host.On(), Initiator: sp.pause.Initiator()})
	}
}

func orZero(amount *ln.Sat) ln.Sat { return *cmp.Or(amount, new(ln.Sat)) }

// receive handles quiescence and the messages of a standard splice up to tx_complete.
func (g *negotiator) receive(m lnwire.Message) error {
	sp := g.sp
	switch m := m.(type) {
	case *lnwire.Stfu:
		sp.part().abortAttempt(errors.New("the peer wants a standard splice"))
		return sp.pause.ReceiveStfu(m.Initiator, sp.terms.Opener, sp.node.Clock())
	case *lnwire.TxAbort:
		g.receiveAbort(m)
		return nil
	}
	if g.abortSent {
		return nil
	}
	switch m := m.(type) {
	case *lnwire.SpliceInit:
		return g.receiveProposal(&negotiation{sp: sp, rate: m.FeeRate, lockTime: m.LockTime}, m.Contribution, &m.FundingKey)
	case *lnwire.TxInitRBF:
		return g.receiveProposal(&negotiation{sp: sp, rate: m.FeeRate, lockTime: m.LockTime}, orZero(m.Contribution), nil)
	}
	return g.receiveTurn(m)
}

// receiveTurn takes the answer to our proposal, or a step in building the transaction.
func (g *negotiator) receiveTurn(m lnwire.Message) error {
	s := as[*standardSplice](g.sp)
	s.dropProvisional()
	proposed, replacing := s.negotiating() && s.negotiation.builder == nil, s.last() != nil
	var err error
	switch m := m.(type) {
	case *lnwire.SpliceAck:
		if !proposed || replacing {
			return errors.New("splice_ack in answer to nothing")
		}
		err = s.negotiation.build(m.Contribution, &m.FundingKey)
	case *lnwire.TxAckRBF:
		if !proposed || !replacing {
			return errors.New("tx_ack_rbf in answer to nothing")
		}
		if err = s.checkKept(orZero(m.Contribution)); err == nil {
			err = s.negotiation.build(orZero(m.Contribution), nil)
		}
	default:
		if !s.negotiating() || proposed {
			return fmt.Errorf("unexpected %v", m.Type())
		}
		err = s.negotiation.builder.Receive(m)
	}
	n := s.negotiation
	if err == nil {
		err = s.answerTurn(n)
	}
	if err != nil {
		g.abort(err)
		if n.initiator && errors.Is(err, errPassing) {
			g.refused(err.Error())
		} else if n.initiator { // the same would only come up again
			g.giveUp(err.Error())
		}
	}
	return nil
}

// receiveProposal answers splice_init, or tx_init_rbf if there is no key. It refuses with tx_abort
// wherever it may, because a peer that is disconnected only tries again.
func (g *negotiator) receiveProposal(n *negotiation, delta ln.Sat, key *curve.Point) error {
	sp := g.sp
	g.sendStfu()
	if !sp.pause.Quiescent() || sp.pause.Initiator() || g.busy() || !sp.commits.Settled() {
		return errors.New("a splice was proposed on a channel that is not quiet for it")
	}
	if key != nil {
		as[*standardSplice](sp).dropForgotten(nil) // the peer has no splice open
		as[*standardSplice](sp).dropSpare()
	} else if s := as[*standardSplice](sp); s.last() == nil {
		s.promoteSpare() // the peer has nothing else to replace
	}
	err := g.consider(n, key == nil)
	if err == nil {
		n.begin()
		err = n.build(delta, key)
	}
	switch {
	case err != nil:
		g.abort(err)
	case key == nil:
		sp.send(&lnwire.TxAckRBF{On: sp.host.On(), Contribution: new(n.share.Delta), RequireConfirmed: sp.needsConfirmedCoins()})
	default:
		sp.send(&lnwire.SpliceAck{On: sp.host.On(), Contribution: n.share.Delta, FundingKey: n.funding.LocalKey, RequireConfirmed: sp.needsConfirmedCoins()})
	}
	return nil
}

// consider decides whether to take part in the peer's proposal, and what to add to it.
func (g *negotiator) consider(n *negotiation, replace bool) error {
	sp := g.sp
	switch err := g.obstacle(replace); {
	case err != nil:
		return err
	case !replace && sp.node.Accept.NoStandardSplices:
		return errOnlySettlements
	case n.rate < ln.MinFeeRate || replace && n.rate < as[*standardSplice](sp).leastRate():
		return errRateTooLow
	case int64(n.lockTime) > int64(sp.node.Height)+maxLockAhead:
		return errLockedAhead
	}
	if r := sp.Request.direct(); r != nil {
		// What we put in an earlier candidate is carried over, or the replacement is refused. A cancel is glad to be left out.
		err := n.contribute(r, 0)
		if err != nil && r.carried() && !r.Cancelling {
			return fmt.Errorf("our contribution cannot follow: %w", err)
		}
	}
	return nil
}

// abort ends the pause at once: whatever we send next reaches the peer after the tx_abort.
func (g *negotiator) abort(reason error) {
	as[*standardSplice](g.sp).dropProvisional()
	g.sendAbort(reason)
	g.sp.Resume()
}

func (g *negotiator) sendAbort(reason error) {
	g.sp.send(lnwire.NewTxAbort(g.sp.host.On(), reason))
	g.abortSent = true
}

func (g *negotiator) receiveAbort(m *lnwire.TxAbort) {
	if g.abortSent {
		g.abortSent = false
		return
	}
	sp := g.sp
	s := as[*standardSplice](sp)
	s.dropProvisional()
	k := s.unfinished()
	if sp.part().attempting() || k == nil && !sp.pause.PeerQuiet() {
		// Nothing is open, so this is a repeat or comes from a peer that is ahead of us in giving up.
		if sp.pause.Begun() >= g.nextEcho {
			g.nextEcho = sp.pause.Begun() + 1
			sp.send(&lnwire.TxAbort{On: sp.host.On()})
		}
		return
	}
	refused := s.negotiating() && s.negotiation.initiator || k != nil && sp.pause.Initiator()
	// A refusal of the transaction would only come again. One of the proposal is for the peer's state, which changes.
	why := base.ReadAbort(m.Code, string(m.Data))
	passing := why.Code == lnwire.AbortWaiting ||
		refused && (why.Code == lnwire.AbortCancelled || s.negotiating() && s.negotiation.builder == nil && why.Code != lnwire.AbortPolicy && why.Code != lnwire.AbortFeeRate)
	sp.send(&lnwire.TxAbort{On: sp.host.On()})
	if k != nil {
		s.peerAborts(k, why.Text)
	}
	sp.Resume()
	lags := why.Code == lnwire.AbortLockTime // it may be only the peer's chain server that is behind
	g.peerLags = g.peerLags || lags
	switch reason := peerAborted(why).Error(); {
	case lags || why.Code == lnwire.AbortTimeout || !refused && !passing:
		sp.Request.requeue(reason)
	case passing:
		g.refused(reason)
	default:
		g.giveUp(reason)
	}
	// Core Lightning's abort of a next_funding ends its channel_reestablish: it repeats nothing, and drops what we have.
	if k != nil && k.Aborted && sp.terms.Profile().Has(commitments.AbortEndsReestablish) && !sp.commits.Settled() {
		sp.host.Reconnect("the peer has aborted a splice instead of resuming payments")
	}
}

// reestablish carries on with the signing that a disconnection cut, as next_funding directs.
func (g *negotiator) reestablish(m *lnwire.ChannelReestablish) {
	sp := g.sp
	s := as[*standardSplice](sp)
	if s.awaitsLookUp() {
		s.giveUpLookUp()
		return
	}
	if s.unfinished() != nil {
		// No update may come between the two sides' signatures. The peer, though, may have finished.
		sp.pause.GoQuiet(sp.node.Clock())
	}
	if m.NextFunding == nil {
		return
	}
	switch resent := s != nil && s.resend(m); {
	case resent:
	case m.NextFunding.TxID != sp.host.Funding().OutPoint.Hash:
		g.sendAbort(errors.New("we have no such transaction"))
	case sp.host.Funding().Signatures != nil:
		sp.send(sp.host.Funding().Signatures)
	}
}
