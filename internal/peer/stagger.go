package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

const (
	// A peer that stands back does so for leastStandBack, and up to standBackSpread more.
	leastStandBack  = 250 * time.Millisecond
	standBackSpread = time.Second
	// inUseFor is how long after its last signature a link counts as in use.
	inUseFor = 10 * time.Second
)

// standBack lets others reach the heir first, after news that all of a machine's peers get at once. Most
// of them are idle, and their handshakes would hold up those that someone is waiting for.
func (k *keeper) standBack(ctx context.Context, s *session) {
	if !k.awaited() && s.idle() {
		sleep(leastStandBack+rand.N(standBackSpread), ctx.Done(), k.needed)
	}
}

// awaited reports whether a payment or a splice is waiting for the link. From then on, needed rings only for a new payment.
func (k *keeper) awaited() bool {
	select {
	case <-k.needed:
	default:
	}
	return k.m.expected.any() || k.m.admission.prefers(k.peer)
}

// idle reports whether a link to a hub was kept up and not used. One that ended unnoticed was not: its phone
// was suspended, and has been woken for a reason.
func (s *session) idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	w, quiet := s.life.wary, time.Now().Round(0).Sub(s.life.heard) // by the wall clock, which runs while a device sleeps
	if w == nil || errors.Is(s.reason, errSilent) || errors.Is(s.reason, errStale) {
		return false
	}
	return time.Since(w.lastSigned) >= inUseFor && quiet < s.idleLimit()+suspendedFor
}

func (s *session) toldOfCutOff() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.life.wary.cutOff
}
