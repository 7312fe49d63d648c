package shard

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/groups/shard/admission"
)

// paymentKey names an incoming HTLC. With no channel, it names a grant that has yet to be used.
type paymentKey struct {
	channel ln.ShortID
	id      uint64
}

// recentPayments is a set of payments, each with its payer, that forgets them within admission.CountsFor.
// It needs no timer for each, and no word of those that a reconnection or a close has dropped.
type recentPayments struct {
	newer, older map[paymentKey]*payer
	turned       time.Time
}

func newRecentPayments() recentPayments {
	return recentPayments{newer: map[paymentKey]*payer{}, older: map[paymentKey]*payer{}}
}

func (s *recentPayments) len() int { return len(s.newer) + len(s.older) }

// add needs a key that is not in the set.
func (s *recentPayments) add(key paymentKey, p *payer) { s.newer[key] = p }

// take removes a payment and returns its payer, or nil.
func (s *recentPayments) take(key paymentKey) *payer {
	for _, generation := range [...]map[paymentKey]*payer{s.newer, s.older} {
		if p := generation[key]; p != nil {
			delete(generation, key)
			return p
		}
	}
	return nil
}

// age forgets the older generation when it is time. forgotten is called in no particular order.
func (s *recentPayments) age(now time.Time, forgotten func(*payer)) {
	for range min(now.Sub(s.turned).Abs()/(admission.CountsFor/2), 2) {
		for _, p := range s.older {
			forgotten(p)
		}
		clear(s.older)
		s.newer, s.older, s.turned = s.older, s.newer, now
	}
}
