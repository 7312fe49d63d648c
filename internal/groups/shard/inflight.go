package shard

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/groups/shard/admission"
	"harborlane.example/spliced/internal/sys/flatmap"
)

// paymentKey names an incoming HTLC. With no channel, it names a grant that has yet to be used.
type paymentKey struct {
	channel ln.ShortID
	id      uint64
}

// recentPayments is a set of payments, each with its payer, that forgets them within admission.CountsFor.
// It needs no timer for each, and no word of those that a reconnection or a close has dropped.
type recentPayments struct {
	newer, older flatmap.Map[paymentKey, *payer]
	turned       time.Time
}

func newRecentPayments() recentPayments { return recentPayments{} }

func (s *recentPayments) len() int { return s.newer.Len() + s.older.Len() }

// add needs a key that is not in the set.
func (s *recentPayments) add(key paymentKey, p *payer) { s.newer.Set(key, p) }

// take removes a payment and returns its payer, or nil.
func (s *recentPayments) take(key paymentKey) *payer {
	if p := s.newer.Take(key); p != nil {
		return p
	}
	return s.older.Take(key)
}

// age forgets the older generation when it is time. forgotten is called in no particular order.
func (s *recentPayments) age(now time.Time, forgotten func(*payer)) {
	for range min(now.Sub(s.turned).Abs()/(admission.CountsFor/2), 2) {
		for p := range s.older.Values() {
			forgotten(p)
		}
		s.older.Clear()
		s.newer, s.older, s.turned = s.older, s.newer, now
	}
}
