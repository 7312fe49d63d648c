package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

const (
	maxFailedDraws = 1000
	// maxOfflineDraws ends the search for a payer in a group that has nobody online.
	maxOfflineDraws = 1_000_000
	backlogSat      = 1000
)

// members returns a group's first peer and its size.
func (s *Schedule) members(g Group) (first, n int) {
	switch g {
	case Phones:
		return 0, s.phones
	case Merchants:
		return s.phones, s.customers - s.phones
	case Outside:
		return s.customers, len(s.Peers) - s.customers
	}
	return 0, s.customers
}

// arrivals is a flow as it is being drawn.
type arrivals struct {
	Flow
	index          int
	rand           *rand.Rand
	payers, payees lottery
	// siftedUntil is when the payers need a new sieve.
	siftedUntil time.Duration
	// next is in seconds.
	next float64
	// turn and shift place an even flow within its round.
	turn, shift int
}

func (a *arrivals) advance(factor float64) {
	gap := 1.0
	if !a.Even {
		gap = a.rand.ExpFloat64()
	}
	a.next = a.Rate.advance(a.next, gap/factor)
}

// drawPayments merges the flows and the backlogs in time order, until yield returns false.
func (s *Schedule) drawPayments(yield func(Payment) bool) error {
	number := 0
	emit := func(p Payment) bool {
		p.Number, number = number, number+1
		return yield(p)
	}
	flows := make([]*arrivals, len(s.Flows))
	for i, f := range s.Flows {
		flows[i] = &arrivals{Flow: f, index: i, rand: s.stream(streamFlows + i),
			payers: s.newLottery(f.From, f.FromZipf), payees: s.newLottery(f.To, f.ToZipf)}
		flows[i].advance(s.Scale * s.Load)
	}
	caps := buckets{rate: s.ChannelCap, fullAt: make([]float64, len(s.Channels))}
	online := s.newAttendance()
	for backlogs := s.Backlogs; ; {
		a := flows[0]
		for _, other := range flows[1:] {
			if other.next < a.next {
				a = other
			}
		}
		at := seconds(min(a.next, s.Duration.Seconds()+1))
		for ; len(backlogs) > 0 && backlogs[0].At <= at; backlogs = backlogs[1:] {
			ring := backlogs[0].Channels
			for i, c := range ring {
				if !emit(Payment{At: backlogs[0].At, From: c, To: ring[(i+1)%len(ring)], Amount: backlogSat}) {
					return nil
				}
			}
		}
		if at >= s.Duration {
			return nil
		}
		from, to, err := s.drawEnds(a, at, caps, online)
		if err != nil {
			return fmt.Errorf("flow[%d]: at %.1f s %w", a.index+1, at.Seconds(), err)
		}
		if !emit(Payment{
			At: at, From: int32(from), To: int32(to),
			Amount: max(1, s.LeastSat, ln.Sat(math.Round(a.AmountSat.draw(a.rand)))),
			Hold:   seconds(a.HoldSeconds.draw(a.rand)),
			Wake:   s.Phones.DrawWake(a.rand),
			Reject: a.rand.Float64() < a.RejectShare,
		}) {
			return nil
		}
		a.advance(s.Scale * s.Load)
	}
}

// drawEnds chooses a payment's two channels.
func (s *Schedule) drawEnds(a *arrivals, at time.Duration, caps buckets, online attendance) (from, to int, err error) {
	if a.Even {
		first, n := s.members(a.From)
		if a.turn == 0 {
			a.shift = 1 + a.rand.IntN(n-1)
		}
		from, to = s.Peers[first+a.turn].Channels[0], s.Peers[first+(a.turn+a.shift)%n].Channels[0]
		a.turn = (a.turn + 1) % n
		return from, to, nil
	}
	if at >= a.siftedUntil {
		a.payers.sift(online.bits[at/online.slice])
		a.siftedUntil = at.Truncate(online.slice) + online.slice
	}
	from, err = s.drawEnd(a, a.payers, caps, func(peer int) bool { return online.inSession(peer, at) })
	if err != nil {
		return 0, 0, err
	}
	to, err = s.drawEnd(a, a.payees, caps, func(peer int) bool { return peer != s.Channels[from].Peer })
	return from, to, err
}

func (s *Schedule) drawEnd(a *arrivals, l lottery, caps buckets, eligible func(peer int) bool) (int, error) {
	failed := 0
	for range maxOfflineDraws {
		peer := l.draw(a.rand)
		if peer == nobody || !eligible(peer) {
			continue
		}
		if channel, ok := caps.take(s.Peers[peer].Channels, a.next); ok {
			return channel, nil
		}
		failed++
		if failed == maxFailedDraws {
			return 0, fmt.Errorf("%d draws found no channel under channel_cap; lower the load", failed)
		}
	}
	return 0, fmt.Errorf("%d draws found nobody online to pay, or nobody else to be paid; raise the scale", maxOfflineDraws)
}

// buckets holds each channel's token bucket as the time at which it will be full.
type buckets struct {
	rate   float64
	fullAt []float64
}

// bucketSeconds is how long a bucket takes to fill: it holds a fifth of a second's tokens.
const bucketSeconds = 0.2

// take removes a token from the fullest of the channels.
func (b buckets) take(channels []int, now float64) (channel int, ok bool) {
	channel = channels[0]
	for _, c := range channels[1:] {
		if b.fullAt[c] < b.fullAt[channel] {
			channel = c
		}
	}
	lacks := max(0, b.fullAt[channel]-now) + 1/b.rate
	if lacks > bucketSeconds {
		return 0, false
	}
	b.fullAt[channel] = now + lacks
	return channel, true
}

// drawBacklog chooses the ring of payments that starts a slow_disk fault. It takes one channel from
// each peer, so that nobody pays itself.
func (s *Schedule) drawBacklog(fault int) {
	f := s.Faults[fault]
	size := scaled(f.Backlog, s.Scale)
	if f.Kind != SlowDisk || size < 2 {
		return
	}
	var ring []int32
	taken := map[int]bool{}
	for _, c := range s.stream(streamBacklogs + fault).Perm(s.PrivateChannels()) {
		if peer := s.Channels[c].Peer; len(ring) < size && !taken[peer] && s.Peers[peer].InSession(f.At) {
			ring, taken[peer] = append(ring, int32(c)), true
		}
	}
	if len(ring) < 2 {
		return
	}
	s.Backlogs = append(s.Backlogs, Backlog{At: f.At, Channels: ring})
}
