package channel

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/letters"
	"harborlane.example/spliced/internal/lnwire"
)

// attempt is the one step of a settlement that pauses the channel. Both sides stop making updates at
// once, let those in flight drain, and sign each other's commitment on the draft's funding.
type attempt struct {
	number uint32
	// candidate joins the channel's list when either side first signs for it.
	candidate *candidate
}

func (c *Channel) running() *attempt {
	if c.session == nil {
		return nil
	}
	return c.session.attempt
}

// obstacle says why no attempt can be made on the draft, or returns "".
func (c *Channel) obstacle() string {
	switch {
	case c.LockSent != (chainhash.Hash{}):
		return "an earlier transaction has confirmed"
	case c.candidate(c.Part.Draft) != nil:
		return "that transaction is a candidate already"
	case len(c.Candidates) >= maxCandidates:
		return "it has too many candidates open"
	}
	return ""
}

func (c *Channel) startAttempt(number uint32) {
	p := c.Part
	at, _ := c.layout().Locate(c.env.Ledger.Tx(p.Draft)) // the member checked it, and the hub built it
	k := &candidate{funding: p.funding, Roll: p.Roll, Request: p.Request, Fee: c.ownShare().Fee, attempt: number}
	k.OutPoint = wire.OutPoint{Hash: p.Draft, Index: at.Output}
	c.session.attempt, c.session.lastAttempt = &attempt{number: number, candidate: k}, number
	c.beginPause().quiet = true
}

func (c *Channel) receiveAttemptStart(m *lnwire.AttemptStart) error {
	s := c.session
	if s.attempt != nil || m.Attempt <= s.lastAttempt {
		return fmt.Errorf("attempt %d is out of order", m.Attempt)
	}
	s.lastAttempt, s.called = m.Attempt, m
	c.answerCall()
	return nil
}

// answerCall joins the hub's attempt, or returns when it will. The hub rests between pauses too, but a
// slow link can deliver the end of one together with the start of the next.
func (c *Channel) answerCall() (wake time.Time) {
	s, p, m := c.session, c.Part, c.session.called
	refusal := "that is not the draft that was checked"
	if p != nil && p.checked && p.Draft == m.TxID && m.Spends == c.Funding.OutPoint.Hash && !s.pause.on() {
		refusal = c.obstacle()
	}
	if ok, at := c.rested(); !ok && refusal == "" {
		return at
	}
	if s.called = nil; refusal != "" {
		c.send(&lnwire.AttemptAbort{On: c.on(), Attempt: m.Attempt, Reason: refusal})
		return wake
	}
	c.startAttempt(m.Attempt)
	s.pause.peerQuiet = true
	c.send(&lnwire.AttemptQuiet{On: c.on(), Attempt: m.Attempt})
	return wake
}

// advanceAttempt starts the attempt that the coordinator ordered, and signs once we have drained.
func (c *Channel) advanceAttempt() (wake time.Time) {
	s, p := c.session, c.Part
	if s.called != nil {
		wake = c.answerCall()
	}
	if p != nil && p.Step >= letters.Commit && p.checked && !s.pause.on() && c.candidate(p.Draft) == nil {
		if ok, at := c.rested(); !ok {
			return at
		}
		if why := c.obstacle(); why != "" {
			c.refuse(why, false)
			return wake
		}
		p.tries++
		c.startAttempt(s.lastAttempt + 1)
		c.request(&lnwire.AttemptStart{On: c.on(), Attempt: s.lastAttempt, Spends: c.Funding.OutPoint.Hash, TxID: p.Draft})
	}
	// Drained: the last commitment that we signed holds every update. No revocation is waited for.
	a := s.attempt
	if a == nil || a.candidate.Sent || !s.pause.peerQuiet || !c.commits.AllSigned() {
		return wake
	}
	if c.holdCandidate() {
		sigs := c.commits.SignFirst(&a.candidate.Funding)
		c.send(&lnwire.AttemptSigned{On: c.on(), Attempt: a.number, Signature: sigs.Commit, HTLCSignatures: sigs.HTLCs})
		c.finishAttempt()
	}
	return wake
}

// holdCandidate lists the attempt's candidate if the drained balances allow it, or aborts.
func (c *Channel) holdCandidate() bool {
	k := c.session.attempt.candidate
	if err := c.commits.CheckStake(k.Stake); err != nil {
		c.abortAttempt(err.Error())
		return false
	}
	if !slices.Contains(c.Candidates, k) {
		c.addCandidate(k)
	}
	c.changed()
	return true
}

func (c *Channel) receiveAttemptSigned(m *lnwire.AttemptSigned) error {
	a := c.running()
	switch {
	case a == nil || a.number != m.Attempt:
		return nil
	case a.candidate.Got || !c.session.pause.peerQuiet:
		return errors.New("attempt_signed out of order")
	case !c.commits.AllHeld():
		c.abortAttempt("the signature came before the channel had drained")
		return nil
	case !c.holdCandidate():
		return nil
	}
	if err := c.commits.AcceptFirst(&a.candidate.Funding, commit.Sigs{Commit: m.Signature, HTLCs: m.HTLCSignatures}); err != nil {
		return fmt.Errorf("attempt %d: %w", a.number, err)
	}
	c.finishAttempt()
	return nil
}

// finishAttempt resumes payments as soon as both signatures have passed, whatever the other members do.
func (c *Channel) finishAttempt() {
	if k := c.session.attempt.candidate; k.Sent && k.Got {
		c.resume()
		if c.Part.Step == letters.Commit {
			c.report(&letters.Report{})
		}
	}
}

func (c *Channel) abortAttempt(reason string) {
	if a := c.running(); a != nil {
		c.abort(a.number, reason)
	}
}

// abortUnasked aborts the matching candidates that we are still free to abort.
func (c *Channel) abortUnasked(match func(*candidate) bool, reason string) {
	for _, k := range slices.Clone(c.Candidates) {
		if k.attempt != 0 && !k.Signed && !k.Asked && match(k) {
			c.abort(k.attempt, reason)
		}
	}
}

func (c *Channel) abort(number uint32, reason string) {
	c.send(&lnwire.AttemptAbort{On: c.on(), Attempt: number, Reason: reason})
	c.endAttempt(number, reason)
}

// endAttempt matches by number, never by txid: it ends only that attempt's pause, and removes only
// the unsigned candidate that it made.
func (c *Channel) endAttempt(number uint32, reason string) {
	if number == 0 {
		return
	}
	if s := c.session; s != nil && s.called != nil && s.called.Attempt == number {
		s.called = nil
	}
	p, a := c.Part, c.running()
	running := a != nil && a.number == number
	made := func(k *candidate) bool { return k.attempt == number && !k.Signed }
	current := running || slices.ContainsFunc(c.Candidates, func(k *candidate) bool { return made(k) && k.OutPoint.Hash == p.Draft })
	// A member that answered and then ran late gets one more try on the same transaction.
	retry := running && c.session.pause.peerQuiet && p.tries < 2
	c.drop(made)
	if running {
		c.resume()
	}
	switch {
	case !current || retry:
	case c.isHub() && p.tries < maxAttempts && (running && reason == outOfTime || !running && c.env.Now.Before(p.Until)):
		// It may be suspended, or have been. Its answer to the draft will show that it runs again.
		p.sent, p.checked = false, false
		c.reportAbsent(reason)
	default:
		c.refuse(reason, false)
	}
}
