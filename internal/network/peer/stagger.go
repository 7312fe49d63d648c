package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

const (
	// A peer that stands back does so for leastStandBack, and up to standBackSpread more.
	leastStandBack  = 250 * time.Millisecond
	standBackSpread = time.Second
	// inUseFor is how long after its last signature a link counts as in use.
	inUseFor = 10 * time.Second

	// A machine with many peers asks them to take spreadPerLink longer for each of its links, divided by its cores.
	// LongestSpread is half of the time for which a hub holds a payment for an absent peer.
	spreadPerLink                 = 2 * time.Millisecond
	shortestSpread, LongestSpread = 500 * time.Millisecond, 10 * time.Second
	// A peer takes at most quietWeight times as long as its link has gone without a signature, so one that forwards all the time loses little.
	quietWeight = 8

	// longestGiveWay bounds the wait after slow passes. It leaves most of the minute in which both ends must converge.
	longestGiveWay = 12 * time.Second
)

// withSpread adds no spread to the notice of a handover, which moves few peers, and wants them at the heir before it is done.
func (m *Manager) withSpread(heirs lnwire.Heirs) *lnwire.Heirs {
	spread := time.Duration(m.linked.Load()) * spreadPerLink / time.Duration(cores())
	if spread >= shortestSpread && !heirs.CutOff {
		heirs.SpreadMs = new(uint16(min(spread, LongestSpread).Milliseconds()))
	}
	return &heirs
}

// Spread returns for how long the hub has asked us to put off the next dial, at most, if this link is lost.
func Spread(link Link) time.Duration {
	s, ok := link.(*session)
	if !ok || s.life.wary == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.life.wary.spread
}

func spreadOf(heirs *lnwire.Heirs) time.Duration {
	if heirs.SpreadMs == nil {
		return 0
	}
	return min(time.Duration(*heirs.SpreadMs)*time.Millisecond, LongestSpread)
}

// standBack lets others reach the heir first, after news that all of a machine's peers get at once. Most
// of them are idle, and their handshakes would hold up those that someone is waiting for.
func (k *keeper) standBack(ctx context.Context, s *session) {
	if !k.awaited() {
		sleep(s.redialDelay(), ctx.Done(), k.needed)
	}
}

// giveWay follows a pass that failed. A hub that takes long to turn us away is crowded, or its network is full, so the
// wait is in proportion to the time that such passes have taken. A hub that is only restarting refuses at once.
func (k *keeper) giveWay(ctx context.Context, took time.Duration) {
	if took < k.m.cfg.Limits.LeaderWait || !k.knowsHeirs() {
		return
	}
	most := min(k.keptWaiting, longestGiveWay)
	k.keptWaiting += took
	if k.awaited() {
		most = min(most, lastRetry)
	}
	select {
	case <-time.After(most/2 + rand.N(1+most/2)):
	case <-k.needed:
	case <-k.urged:
		k.urged.Ring() // for the pause that follows
	case <-ctx.Done():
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

// redialDelay is zero for a link that ended unnoticed: its phone was suspended, and has been woken for a reason.
func (s *session) redialDelay() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	w, quiet := s.life.wary, time.Now().Round(0).Sub(s.life.heard) // by the wall clock, which runs while a device sleeps
	if w == nil || errors.Is(s.reason, errSilent) || errors.Is(s.reason, errStale) || quiet >= s.idleLimit()+suspendedFor {
		return 0
	}
	unused := min(time.Since(w.lastSigned), inUseFor)
	delay := rand.N(1 + min(w.spread, quietWeight*unused))
	if unused == inUseFor {
		delay += leastStandBack + rand.N(standBackSpread)
	}
	return delay
}

func (s *session) toldOfCutOff() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.life.wary.cutOff
}
