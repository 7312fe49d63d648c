package splicing

import (
	"time"

	"harborlane.example/spliced/internal/contract/group"
)

// These are the steps of a channel's Advance, in its order. The channel sends its own updates between them.

// FollowChain acts on what blocks have shown of the candidates, and on a settlement that has gone quiet.
func (sp *Splicer) FollowChain() (wake time.Time) {
	sp.announceFates()
	sp.freePushes()
	return sp.expireSettlement()
}

// expireSettlement frees what a settlement that has gone quiet still holds.
func (sp *Splicer) expireSettlement() (wake time.Time) {
	switch s := sp.splice.(type) {
	case *memberSplice:
		return s.expire()
	case *hubSplice:
		return s.expire()
	case noSplice, *standardSplice:
	}
	return wake
}

// Prepare sends what a settlement needs before it pauses the channel.
func (sp *Splicer) Prepare() {
	if e := roleAs[*hubSession](sp); e != nil {
		e.announceSchedule()
	}
	switch s := sp.splice.(type) {
	case *memberSplice:
		s.answerRoll()
	case *hubSplice:
		s.pursue()
	case noSplice, *standardSplice:
	}
}

// Advance begins the pauses that are due, and speaks in them once the channel has drained.
func (sp *Splicer) Advance() (wake time.Time) {
	if e := roleAs[*memberSession](sp); e != nil {
		wake = e.answerCall()
	}
	switch s := sp.splice.(type) {
	case *memberSplice:
		s.signAttempt()
	case *hubSplice:
		wake = group.Sooner(s.resumeAt, s.advanceAttempt())
	case *standardSplice:
		s.signFirst()
		wake = group.Sooner(wake, s.expireLookUp())
	case noSplice:
	}
	return group.Sooner(wake, sp.session.negotiator.advance())
}

// AwaitPeer notices a member that has fallen silent, and returns when the peer's time next runs out.
func (sp *Splicer) AwaitPeer() (wake time.Time) {
	if s := as[*hubSplice](sp); s != nil {
		wake = s.noteSilence()
	}
	return group.Sooner(wake, sp.pause.Deadline())
}

// Review fails a request that can no longer be carried out, and wakes a peer that a splice waits for.
func (sp *Splicer) Review() (wake time.Time) {
	wake = group.Sooner(sp.Request.review(), sp.pursuePush())
	return group.Sooner(wake, sp.remind())
}

// AnnounceRequest keeps the hub's copy of a member's request current.
func (sp *Splicer) AnnounceRequest() {
	if e := roleAs[*memberSession](sp); e != nil {
		e.announceRequest()
	}
}

// Conclude returns the coins that are no longer needed, and reports a change in the request's status.
func (sp *Splicer) Conclude() {
	sp.returnCoins()
	for r := range sp.unfinished {
		r.noteStatus()
	}
}
