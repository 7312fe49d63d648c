package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// Wave is a Splice with its members drawn.
type Wave struct {
	Splice
	Members []Member
}

// Member is one request of a wave.
type Member struct {
	Channel int
	// Amount is negative for a splice-out.
	Amount ln.Sat
	AskAt  time.Duration
	// Bad is nil for a member that behaves.
	Bad *Bad
	// Asleep says that it goes offline after its request, and comes only when the hub wakes it.
	Asleep bool
}

// Settlements is how many transactions the wave needs.
func (w *Wave) Settlements() int { return (len(w.Members) + PerSettlement - 1) / PerSettlement }

// RoundStart returns when the first candidate, or the nth bump, is ordered.
func (w *Wave) RoundStart(n int) time.Duration {
	if n == 0 {
		return w.At
	}
	return w.At + w.Bumps[n-1]
}

// askSpan is the part of RequestWindow in which members ask. The rest lets the last request reach
// the hub before the order.
const askSpan = RequestWindow - time.Second

func (s *Schedule) drawWaves() error {
	used := make([]bool, len(s.Channels))
	for i, splice := range s.Splices {
		r := s.stream(streamWaves + i)
		channels := s.pickChannels(splice, used, r)
		w := Wave{Splice: splice}
		ins := scaled(len(channels), splice.InShare)
		for n, c := range channels {
			m := Member{
				Channel: c,
				Amount:  max(minSpliceSat, ln.Sat(math.Round(splice.AmountSat.draw(r)))),
				AskAt:   max(0, splice.At-RequestWindow+time.Duration(r.Int64N(int64(askSpan)))),
			}
			if n >= ins {
				s.Channels[c].splicedOut += m.Amount
				m.Amount = -m.Amount
			}
			used[c] = true
			w.Members = append(w.Members, m)
		}
		if err := w.drawBad(r); err != nil {
			return fmt.Errorf("splice[%d].%w", i+1, err)
		}
		s.Waves = append(s.Waves, w)
	}
	return nil
}

// pickChannels returns the wave's channels in random order.
func (s *Schedule) pickChannels(splice Splice, used []bool, r *rand.Rand) []int {
	var pool []int
	if splice.Pick == PickAgain {
		for _, m := range s.Waves[len(s.Waves)-1].Members {
			pool = append(pool, m.Channel)
		}
	} else {
		pool = slices.DeleteFunc(r.Perm(s.PrivateChannels()), func(c int) bool { return used[c] })
	}
	if splice.Pick == PickBusiest {
		slices.SortStableFunc(pool, func(a, b int) int { return cmp.Compare(s.Channels[b].payments, s.Channels[a].payments) })
	}
	floor := min(splice.Requests, PerSettlement, (s.PrivateChannels()+9)/10)
	pool = pool[:min(len(pool), max(floor, scaled(splice.Requests, s.Scale)))]
	r.Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
	return pool
}

func (w *Wave) drawBad(r *rand.Rand) error {
	shrink := min(1, float64(len(w.Members))/float64(w.Requests))
	for i := range w.Bad {
		bad := &w.Bad[i]
		need := max(1, scaled(bad.Count, shrink))
		for _, n := range r.Perm(len(w.Members)) {
			if m := &w.Members[n]; need > 0 && m.Bad == nil && (bad.Act != DoubleSpend || m.Amount > 0) {
				m.Bad = bad
				need--
			}
		}
		if need > 0 {
			return fmt.Errorf("bad[%d].count: the wave has too few members that can %s", i+1, bad.Act)
		}
	}
	return nil
}

// drawSleepers puts each wave's share of members to sleep, and reports whether there are any. A phone
// sleeps whole, so it takes all its members of the wave with it, and none of them may be bad.
func (s *Schedule) drawSleepers() (some bool) {
	for i, w := range s.Waves {
		phones, byPeer := 0, map[int][]*Member{}
		for n := range w.Members {
			if peer := s.Channels[w.Members[n].Channel].Peer; s.Peers[peer].Phone {
				phones, byPeer[peer] = phones+1, append(byPeer[peer], &w.Members[n])
			}
		}
		need := scaled(phones, w.AsleepShare)
		for _, n := range s.stream(streamSleepers + i).Perm(len(w.Members)) {
			peer := s.Channels[w.Members[n].Channel].Peer
			members := byPeer[peer]
			if need <= 0 || len(members) == 0 || slices.ContainsFunc(members, func(m *Member) bool { return m.Bad != nil || m.Asleep }) {
				continue
			}
			for _, m := range members {
				m.Asleep, m.AskAt = true, w.FirstAsk()
			}
			s.Peers[peer].endSessions(w.FirstAsk())
			need, some = need-len(members), true
		}
	}
	return some
}

// endSessions leaves the peer no period online from t on.
func (p *Peer) endSessions(t time.Duration) {
	p.Sessions = slices.DeleteFunc(p.Sessions, func(s Session) bool { return s.Start >= t })
	if last := len(p.Sessions) - 1; last >= 0 && p.Sessions[last].End > t {
		p.Sessions[last] = Session{Span: Span{p.Sessions[last].Start, t}}
	}
}
