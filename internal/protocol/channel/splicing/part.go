package splicing

import (
	"errors"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/splice"
)

// part is the channel's place in one settlement, from the roll call until none of its candidates is
// left. It reserves our coins and the balance that we take out. It is what a memberSplice and a hubSplice
// have in common.
type part struct {
	rivals[*settlementCandidate]
	// Planned is what every candidate will be, but for its outpoint.
	Planned base.FundingOutput
	Roll    uint64
	Rate    ln.FeeRate
	// Own is what we bring, to carry out Request.
	Own     splice.Share
	Request uint64
	Draft   chainhash.Hash
	// Push and Joined are those of the roll call.
	Push   lnwire.Push
	Joined []lnwire.Push
	// Over says that it holds nothing but dead candidates, and takes no more drafts.
	Over bool

	end partEnd
	// attempt is the candidate that the channel is paused for. It is listed when either side first signs for it.
	attempt *settlementCandidate
	// expires is when the part goes, if it has no candidate by then.
	expires time.Time
}

// partEnd is the memberSplice or hubSplice that a part belongs to.
type partEnd interface {
	// layout is the part as it appears in a transaction.
	layout() *splice.Part
	// leaving comes before the part leaves the settlement, and locked after a candidate has become the funding.
	leaving(reason string)
	locked()
	// attemptSigned and attemptFailed end an attempt on the current draft.
	attemptSigned()
	attemptFailed(reason error, got attemptProgress)
}

// settlementPhase is how far the signing of a settlement candidate's inputs has got.
type settlementPhase uint8

const (
	// unasked candidates may be aborted, and do not outlive the connection.
	unasked settlementPhase = iota
	// asked says that the hub has sent ask_signatures. A member signs at once, so it skips this.
	asked
	// memberSigned says that the member has signed. From then on only a lock or death removes the candidate.
	memberSigned
)

type settlementCandidate struct {
	Candidate
	Phase settlementPhase
	// Dead says who has sent candidate_dead.
	Dead base.Sides

	// attempt is the one that made it, if that was on this connection.
	attempt uint32
	made    time.Time
}

func (k *settlementCandidate) standing() Standing {
	return Standing{binding: k.Phase != unasked, signed: k.Phase == memberSigned, dead: k.Dead.Has(base.ByUs)}
}

func (sp *Splicer) isHub() bool    { return sp.Settles && sp.node.Coordinator }
func (sp *Splicer) isMember() bool { return sp.Settles && !sp.node.Coordinator }

// cannotJoin says why the channel cannot enter a settlement, or returns "".
func (sp *Splicer) cannotJoin() string {
	switch is := sp.host.Condition(); {
	case is.Status != op.ChannelOpen:
		return "it is closing"
	case is.Unconfirmed:
		return "its funding is not confirmed yet"
	case sp.splice.candidateCount() > 0 || sp.pause.Paused():
		return "it has another splice open"
	}
	return ""
}

// join begins the part at a roll call.
func (p *part) join(roll uint64, rate ln.FeeRate) {
	p.Roll, p.Rate = roll, rate
	p.keepAlive()
}

func (p *part) keepAlive() { p.expires = p.sp.node.Now.Add(partTimeout) }

func (p *part) holds(request uint64) bool { return p.Request == request }

// request returns our request if the part is to carry it out.
func (p *part) request() *request {
	if r := p.sp.Request.settling(); r != nil && r.ID == p.Request {
		return r
	}
	return nil
}

func (p *part) layoutWith(member, hub splice.Share) *splice.Part {
	f := p.sp.host.Funding()
	return &splice.Part{Spends: f.OutPoint, Capacity: f.Capacity, Funding: p.Planned.TxOut(), Member: member, Hub: hub}
}

// plan fixes our share and our new key, or returns errWaiting until the wallet has given us coins. After
// any other error the request is left out of this settlement, and one that the wallet cannot fund has failed.
func (p *part) plan(r *request, common ln.Weight) error {
	sp := p.sp
	share, err := r.share(p.Rate, common)
	if err == nil && r.isPayout() {
		share, err = r.addPayouts(share, p.Rate)
	}
	if err == nil {
		remote := p.Planned.Stake.RemoteDelta
		p.Planned.Stake = sp.ownStake(share.Delta, true)
		p.Planned.Stake.RemoteDelta = remote
		err = sp.checkStake(p.Planned.Stake)
	}
	switch {
	case err == nil:
		fresh := base.NewFunding(sp.node, sp.commits, sp.host.Serial())
		fresh.Stake, fresh.RemoteKey = p.Planned.Stake, p.Planned.RemoteKey
		p.Planned, p.Own = fresh, share
	case errors.Is(err, errWaiting):
	case errors.Is(err, errNoCoins):
		r.finish(op.SpliceFailed, err.Error())
	default:
		r.hinder(err.Error())
	}
	return err
}

// fixCapacity follows the agreement on both shares, neither of which includes the push.
func (p *part) fixCapacity() {
	pushed := p.sp.pushedToUs(p.Push)
	p.Planned.Stake.LocalDelta += pushed
	p.Planned.Stake.RemoteDelta -= pushed
	p.Planned.Capacity = p.sp.host.Funding().Capacity + p.Planned.Stake.LocalDelta + p.Planned.Stake.RemoteDelta
}

// leave takes the channel out of the settlement's remaining rounds, and tells the peer. What is signed stays.
func (p *part) leave(reason error) {
	p.quit(reason)
	if sp := p.sp; sp.host.Online() {
		sp.send(lnwire.NewRollEnd(sp.host.On(), p.Roll, reason))
	}
}

func (p *part) quit(reason error) {
	sp := p.sp
	p.end.leaving(reason.Error())
	p.abortAttempt(reason)
	p.abortUnasked(func(*settlementCandidate) bool { return true }, reason)
	p.expires = time.Time{}
	if len(p.Candidates) == 0 {
		sp.splice = noSplice{}
		if p.Request != 0 {
			sp.Request.requeue(reason.Error())
		}
	}
}

// peerLeft takes the peer's roll_end. agreed says that both shares had been fixed.
func (p *part) peerLeft(reason error, agreed bool) {
	p.quit(reason)
	r, refused := p.request(), errors.Is(reason, lnwire.AbortAnswerRefused)
	if refused && r.isPayout() {
		r.RefusedOutputs = len(p.Own.Outputs)
	}
	if !agreed || refused {
		r.hinder(reason.Error())
	}
}

func (p *part) expire() (wake time.Time) {
	switch {
	case len(p.Candidates) > 0 || p.attempting():
	case p.sp.node.Now.Before(p.expires):
		return p.expires
	default:
		p.leave(errors.New("its settlement went on without it"))
	}
	return wake
}

// inputsSignable reports whether input signatures for k, which may be nil, may be made or accepted.
func (p *part) inputsSignable(k *settlementCandidate) bool {
	return k != nil && !k.Dead.Has(base.ByUs) && p.signable(&k.Candidate)
}

func (p *part) followChain() {
	sp := p.sp
	if !p.announceLock() {
		p.announceDeaths()
		return
	}
	if winner := p.winner(); winner != nil {
		p.abortAttempt(errOvertaken)
		p.closedOn(winner.OutPoint.Hash)
		sp.host.AnswerTo(winner.ShortID)
	}
}

func (p *part) closedOn(funding chainhash.Hash) {
	if p.decide(funding) {
		p.end.locked()
	}
}

func (p *part) announceDeaths() {
	sp := p.sp
	for _, k := range p.Candidates {
		if !k.Dead.Has(base.ByUs) && k.conflicted(sp.node) && !k.doubted(sp.node) {
			k.Dead |= base.ByUs
			sp.commits.Waive(&k.Funding)
			sp.send(&lnwire.CandidateDead{On: sp.host.On(), TxID: k.OutPoint.Hash})
		}
	}
	p.bury()
	if h := as[*hubSplice](sp); h == nil || h.Step == 0 {
		p.letGo((*Candidate).longDead)
	}
}

func (p *part) receiveDeath(id chainhash.Hash) {
	if k := p.find(id); k != nil && !k.Dead.Has(base.ByPeer) {
		k.Dead |= base.ByPeer
		p.bury()
	}
}

// bury drops the candidates that both sides have announced dead.
func (p *part) bury() {
	dead := func(k *settlementCandidate) bool { return k.Dead == base.ByBoth && !k.doubted(p.sp.node) }
	if p.attempting() && dead(p.attempt) {
		p.abortAttempt(errors.New("the transaction can no longer confirm"))
	}
	if slices.ContainsFunc(p.Candidates, dead) {
		p.noteBuried(dead)
		p.drop(dead)
		p.sp.Request.requeue(cannotConfirm)
	}
}

// maxBuried is more candidates than a settlement has.
const maxBuried = 32

// noteBuried keeps their ids, since a chain server could show one as unmined, and it would pass for a splice that our disk has lost.
func (p *part) noteBuried(dead func(*settlementCandidate) bool) {
	sp := p.sp
	if sp.node.Coordinator {
		return
	}
	for _, k := range p.Candidates {
		if dead(k) {
			sp.Buried = append(sp.Buried[max(0, len(sp.Buried)+1-maxBuried):], k.OutPoint.Hash)
		}
	}
}

// announced reports whether there is a candidate that just these sides have called dead. It takes a nil part.
func (p *part) announced(dead base.Sides) bool {
	return p != nil && slices.ContainsFunc(p.Candidates, func(k *settlementCandidate) bool { return k.Dead == dead })
}

func (p *part) forgetSession() {
	p.drop(func(k *settlementCandidate) bool { return k.Phase == unasked })
	for _, k := range p.Candidates {
		k.attempt = 0
	}
	p.expires = time.Time{}
}

func (p *part) greet(m *lnwire.ChannelReestablish) {
	for _, k := range p.Candidates {
		m.Candidates = append(m.Candidates, lnwire.HeldCandidate{TxID: k.OutPoint.Hash, Dead: k.Dead.Has(base.ByUs)})
	}
}

// reconcile compares the candidates that each side holds. The hub drops one that the member never
// signed. Any other omission can only mean that the peer has buried it.
func (p *part) reconcile(m *lnwire.ChannelReestablish) {
	sp := p.sp
	p.drop(func(k *settlementCandidate) bool {
		id := k.OutPoint.Hash
		if m.FundingLocked != nil && m.FundingLocked.TxID == id {
			return false
		}
		i := slices.IndexFunc(m.Candidates, func(held lnwire.HeldCandidate) bool { return held.TxID == id })
		if i < 0 || m.Candidates[i].Dead {
			k.Dead |= base.ByPeer
		}
		if i >= 0 && k.Phase != memberSigned && !k.Dead.Has(base.ByUs) {
			sp.send(&lnwire.AskSignatures{On: sp.host.On(), TxID: id})
		}
		return i < 0 && k.Phase != memberSigned
	})
}
