package splicing

import (
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// An attempt is the one step of a settlement that pauses the channel. Both sides stop making updates at
// once, let those in flight drain, and sign each other's commitment on the draft's funding.

// attemptProgress is how far an attempt had got when it was aborted.
type attemptProgress uint8

const (
	attemptUnanswered attemptProgress = iota
	attemptDraining
	attemptFinished
)

// attempting takes a nil part.
func (p *part) attempting() bool { return p != nil && p.attempt != nil }

func (p *part) pauseEnded() { p.attempt = nil }

// obstacle says why no attempt can be made on the draft, or returns "".
func (p *part) obstacle() string {
	switch {
	case p.Over || p.Request != 0 && p.request() == nil: // nothing keeps the part's coins and balance any more
		return "it has left the settlement"
	case p.sp.host.Condition().Closing:
		return "it is closing"
	case p.Lock.Sent != (chainhash.Hash{}):
		return "an earlier transaction has confirmed"
	case p.find(p.Draft) != nil:
		return "that transaction is a candidate already"
	case len(p.Candidates) >= maxCandidates:
		return "it has too many candidates open"
	}
	return ""
}

func (p *part) startAttempt(number uint32) {
	sp := p.sp
	at, _ := p.end.layout().Locate(sp.node.Txs.Tx(p.Draft)) // the member checked it, and the hub built it
	p.attempt = &settlementCandidate{Candidate: Candidate{FundingOutput: p.Planned, Request: p.Request, Fee: p.Own.Fee, Push: p.Push, Joined: p.Joined}, attempt: number}
	p.attempt.OutPoint = wire.OutPoint{Hash: p.Draft, Index: at.Output}
	sp.pause.GoQuiet(sp.node.Clock())
}

// signAttempt signs once we have drained: the last commitment that we signed holds every update. No
// revocation is waited for.
func (p *part) signAttempt() {
	sp, k := p.sp, p.attempt
	if k == nil || k.Sent || !sp.pause.PeerQuiet() || !sp.commits.AllSigned() {
		return
	}
	if err := p.listAttempt(); err != nil {
		p.abortAttempt(err)
		return
	}
	sigs := sp.commits.SignFirst(&k.Funding)
	sp.send(&lnwire.AttemptSigned{On: sp.host.On(), Attempt: k.attempt, Signature: sigs.Commit, HTLCSignatures: sigs.HTLCs})
	p.finishAttempt()
}

// listAttempt adds the attempt's candidate to the others, if the drained balances allow it.
func (p *part) listAttempt() error {
	sp, k := p.sp, p.attempt
	if k.Capacity != sp.host.Funding().Capacity+k.Stake.LocalDelta+k.Stake.RemoteDelta {
		return errors.New("the balances do not add up to the new funding")
	}
	need := k.Stake
	// Every payment since was held to the reserves of such a candidate, and may have spent them on its fee.
	if slices.ContainsFunc(p.Candidates, func(old *settlementCandidate) bool {
		return old.Phase == memberSigned && old.Dead == 0 && old.Stake == k.Stake
	}) {
		need.LocalReserve, need.RemoteReserve = 0, 0
	}
	if err := sp.checkStake(need); err != nil {
		return err
	}
	if !slices.Contains(p.Candidates, k) {
		if err := as[*memberSplice](sp).admitDraft(); err != nil {
			return err
		}
		k.made = sp.node.Now
		p.add(k)
	}
	return nil
}

func (p *part) receiveAttemptSigned(m *lnwire.AttemptSigned) error {
	sp, k := p.sp, p.attempt
	switch {
	case k.Got || !sp.pause.PeerQuiet():
		return errors.New("attempt_signed out of order")
	case !sp.commits.AllHeld():
		p.abortAttempt(errors.New("the signature came before the channel had drained"))
		return nil
	}
	if err := p.listAttempt(); err != nil {
		p.abortAttempt(err)
		return nil
	}
	if err := sp.commits.AcceptFirst(&k.Funding, bolt3.Sigs{Commit: m.Signature, HTLCs: m.HTLCSignatures}); err != nil {
		return fmt.Errorf("attempt %d: %w", k.attempt, err)
	}
	p.finishAttempt()
	return nil
}

// finishAttempt resumes payments as soon as both signatures have passed, whatever the other members do.
func (p *part) finishAttempt() {
	if p.attempt.Sent && p.attempt.Got {
		p.sp.Resume()
		p.end.attemptSigned()
	}
}

// abortAttempt aborts the one that is running, if any. It takes a nil part.
func (p *part) abortAttempt(reason error) {
	if p.attempting() {
		p.abort(p.attempt.attempt, reason)
	}
}

// abortUnasked aborts the matching candidates that we are still free to abort.
func (p *part) abortUnasked(match func(*settlementCandidate) bool, reason error) {
	for _, k := range slices.Clone(p.Candidates) {
		if k.attempt != 0 && k.Phase == unasked && match(k) {
			p.abort(k.attempt, reason)
		}
	}
}

func (p *part) abort(number uint32, reason error) {
	if sp := p.sp; sp.host.Conn() != nil {
		sp.send(lnwire.NewAttemptAbort(sp.host.On(), number, reason))
	}
	p.endAttempt(number, reason)
}

// endAttempt matches by number, never by txid: it ends only that attempt's pause, and removes only
// the unsigned candidate that it made.
func (p *part) endAttempt(number uint32, reason error) {
	if number == 0 {
		return
	}
	made := func(k *settlementCandidate) bool { return k.attempt == number && k.Phase != memberSigned }
	current := p.find(p.Draft)
	p.drop(made)
	switch {
	case p.attempting() && p.attempt.attempt == number:
		got := attemptUnanswered
		if p.sp.pause.PeerQuiet() {
			got = attemptDraining
		}
		p.sp.Resume()
		p.end.attemptFailed(reason, got)
	case current != nil && made(current):
		p.end.attemptFailed(reason, attemptFinished)
	}
}
