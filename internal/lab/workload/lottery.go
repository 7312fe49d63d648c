package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// lottery draws peers of one group by rank.
type lottery struct {
	ranked []int
	// cumulative is nil for a uniform draw.
	cumulative []float64
	// guide holds the rank at each of guideSteps equal steps of probability, so that a draw searches only one step.
	guide []int32
	// sieve, unless it is nil, has a bit for each of many more equal steps. It is clear if no peer in that step can be used.
	// When nearly all phones are offline, most draws of a payer end there, in the processor's cache.
	sieve []uint64
}

// nobody is what a draw returns in place of a peer that cannot be used.
const nobody = -1

// sift makes the sieve, from a bit for each peer that may be used.
func (l *lottery) sift(usable []uint64) {
	if l.cumulative == nil {
		return
	}
	l.sieve = make([]uint64, len(l.ranked)/16+1)
	steps := 64 * len(l.sieve)
	const slack = 0.001 // for rounding
	scale, from := float64(steps)/l.cumulative[len(l.cumulative)-1], 0.0
	for rank, peer := range l.ranked {
		to := l.cumulative[rank] * scale
		if hasBit(usable, peer) {
			for step := int(from - slack); step <= min(int(to+slack), steps-1); step++ {
				setBit(l.sieve, step)
			}
		}
		from = to
	}
}

func hasBit(bits []uint64, n int) bool { return bits[n/64]&(1<<(n%64)) != 0 }
func setBit(bits []uint64, n int)      { bits[n/64] |= 1 << (n % 64) }

// guideSteps is a power of two, so that scaling by it rounds nothing.
const guideSteps = 1 << 16

func (s *Schedule) newLottery(g Group, exponent float64) lottery {
	first, n := s.members(g)
	l := lottery{ranked: s.stream(streamRanks + slices.Index([]Group{Phones, Merchants, Everyone, Outside}, g)).Perm(n)}
	sum := 0.0
	for rank := range l.ranked {
		l.ranked[rank] += first
		if exponent > 0 {
			sum += math.Pow(float64(rank+1), -exponent)
			l.cumulative = append(l.cumulative, sum)
		}
	}
	for rank, upTo := range l.cumulative {
		for len(l.guide) <= guideSteps && float64(len(l.guide))/guideSteps*sum <= upTo {
			l.guide = append(l.guide, int32(rank))
		}
	}
	return l
}

func (l lottery) draw(r *rand.Rand) int {
	if l.cumulative == nil {
		return l.ranked[r.IntN(len(l.ranked))]
	}
	u := r.Float64()
	if l.sieve != nil && !hasBit(l.sieve, int(u*float64(64*len(l.sieve)))) {
		return nobody
	}
	step := int(u * guideSteps)
	from, to := l.guide[step], l.guide[step+1]
	rank, _ := slices.BinarySearch(l.cumulative[from:to], u*l.cumulative[len(l.cumulative)-1])
	return l.ranked[int(from)+rank]
}

// attendance has a bit for each peer in each slice of the run, set if it is online in any of that slice.
type attendance struct {
	peers []Peer
	slice time.Duration
	bits  [][]uint64
}

const attendanceSlices = 32

func (s *Schedule) newAttendance() attendance {
	a := attendance{peers: s.Peers, slice: s.Duration/attendanceSlices + 1}
	for range attendanceSlices {
		a.bits = append(a.bits, make([]uint64, len(s.Peers)/64+1))
	}
	for peer := range s.Peers {
		for _, session := range s.Peers[peer].Sessions {
			for i := max(0, session.Start) / a.slice; i <= min(session.End, s.Duration)/a.slice; i++ {
				setBit(a.bits[i], peer)
			}
		}
	}
	return a
}

// inSession is Peer.InSession for a time within the run.
func (a attendance) inSession(peer int, at time.Duration) bool {
	return hasBit(a.bits[at/a.slice], peer) && a.peers[peer].InSession(at)
}
