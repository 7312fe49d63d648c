package workload

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// The most that a schedule may hold.
const (
	maxChannels = 5_000_000
	maxPayments = 200_000_000
	maxSessions = 50_000_000
)

// Schedule is everything that a run will ask of the hub.
type Schedule struct {
	*Workload
	Scale, Load float64
	// Peers lists the phones, then the merchants, then the routing peers.
	Peers    []Peer
	Channels []Channel
	// PublicChannels counts those of the routing peers.
	PublicChannels int
	Waves          []Wave
	Backlogs       []Backlog
	// Newcomers are not among the Peers, and their channels not among the Channels.
	Newcomers []Newcomer
	// Count is the number of payments. They are not kept, but drawn again by Payments.
	Count int

	// customers counts the phones and the merchants.
	phones, customers int
}

// Span is the time from Start up to End.
type Span struct{ Start, End time.Duration }

// Contains reports whether t is in the span.
func (s Span) Contains(t time.Duration) bool { return s.Start <= t && t < s.End }

// Overlaps reports whether the spans share an instant, counting their ends.
func (s Span) Overlaps(o Span) bool { return s.Start <= o.End && o.Start <= s.End }

// Length is End less Start.
func (s Span) Length() time.Duration { return s.End - s.Start }

// Peer is a phone, a merchant or a routing peer.
type Peer struct {
	Phone bool
	RTT   time.Duration
	// RiskSat is its Population's.
	RiskSat int64
	// Sessions lists its periods online, in order.
	Sessions []Session
	Channels []int
	// RemoteOpening is what each end of a routing peer's channel to a remote node starts with.
	RemoteOpening ln.Sat
}

// Session is a period online.
type Session struct {
	Span
	// Suspends says that at its end the phone stops running, with its socket open.
	Suspends bool
}

// InSession reports whether t is in one of the peer's periods online.
func (p *Peer) InSession(t time.Duration) bool {
	next, _ := slices.BinarySearchFunc(p.Sessions, t+1, func(s Session, t time.Duration) int { return cmp.Compare(s.Start, t) })
	return next > 0 && t < p.Sessions[next-1].End
}

// Suspends reports whether any of the peer's periods online ends by suspension.
func (p *Peer) Suspends() bool {
	return slices.ContainsFunc(p.Sessions, func(s Session) bool { return s.Suspends })
}

// AlwaysOn reports whether the peer is online throughout.
func (p *Peer) AlwaysOn() bool { return len(p.Sessions) > 0 && p.Sessions[0].Span == Span{0, Forever} }

// Channel joins a peer to the hub.
type Channel struct {
	Peer int
	// Opening is what each end starts with.
	Opening ln.Sat

	payments              int
	sent, got, splicedOut ln.Sat
}

// Payment goes from the peer of channel From to the peer of channel To.
type Payment struct {
	// Number is its place in the whole schedule.
	Number   int
	At, Hold time.Duration
	// Wake is how long the payee takes to start connecting, if it is offline.
	Wake     time.Duration
	Amount   ln.Sat
	From, To int32
	Reject   bool
}

// Deadline is the last moment at which the payment can succeed or an attempt can start.
func (p *Payment) Deadline() time.Duration { return p.At + Patience + p.Hold }

// Backlog lists the channels that all pay at the start of a slow_disk fault.
type Backlog struct {
	At       time.Duration
	Channels []int32
}

// Each purpose draws from a stream of its own, so that adding a wave, say, moves no payment.
const (
	streamPeers = iota << 32
	streamRanks
	streamFlows
	streamWaves
	streamBacklogs
	streamSuspensions
	streamSleepers
	streamWakes
	streamNewcomers
)

func (w *Workload) stream(id int) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(w.Seed), uint64(id)*0x9e3779b97f4a7c15))
}

// WakeStream is for how long a phone takes to come after each of the hub's wake events.
func (w *Workload) WakeStream(peer int) *rand.Rand { return w.stream(streamWakes + peer) }

// Plan makes the schedule.
func (w *Workload) Plan(scale, load float64) (*Schedule, error) {
	if err := w.CheckSize(scale, load); err != nil {
		return nil, err
	}
	s := &Schedule{Workload: w, Scale: scale, Load: load}
	s.populate(w.Phones, true, s.stream(streamPeers))
	s.phones = len(s.Peers)
	s.populate(w.Merchants, false, s.stream(streamPeers+1))
	s.customers, s.PublicChannels = len(s.Peers), w.RoutingPeers.at(scale)*w.RoutingPeers.Channels
	s.populate(w.RoutingPeers, false, s.stream(streamPeers+2))

	s.drawSuspensions()

	err := s.countPayments()
	if err == nil {
		err = s.drawWaves()
	}
	// The waves need the payments, to find the busiest, and a member that sleeps pays nobody.
	if err == nil && s.drawSleepers() {
		err = s.countPayments()
	}
	if err != nil {
		return nil, err
	}
	s.drawNewcomers()
	var total ln.Sat
	for i := range s.Channels {
		c := &s.Channels[i]
		c.Opening = max(c.Opening, (5*max(c.sent+c.splicedOut, c.got)+3)/4+200_000)
		total += 2 * c.Opening
		if total > ln.MaxMoney {
			return nil, fmt.Errorf("at scale %g and load %g the channels need more bitcoin than exists", scale, load)
		}
	}
	s.sizeRemoteChannels()
	return s, nil
}

// countPayments draws the payments from the sessions as they are now, and adds them up.
func (s *Schedule) countPayments() error {
	s.Count, s.Backlogs = 0, nil
	for i := range s.Channels {
		c := &s.Channels[i]
		c.payments, c.sent, c.got = 0, 0, 0
	}
	for fault := range s.Faults {
		s.drawBacklog(fault)
	}
	return s.drawPayments(func(p Payment) bool {
		from, to := &s.Channels[p.From], &s.Channels[p.To]
		from.payments, from.sent = from.payments+1, from.sent+p.Amount
		to.payments, to.got = to.payments+1, to.got+p.Amount
		s.Count++
		return true
	})
}

func scaled(n int, scale float64) int { return int(math.Round(float64(n) * scale)) }

// at is the size of the group at a scale.
func (p Population) at(scale float64) int {
	if p.Count == 0 {
		return 0
	}
	return max(2, scaled(p.Count, scale))
}

// PeerCount is the number of peers at a scale.
func (w *Workload) PeerCount(scale float64) int {
	return w.Phones.at(scale) + w.Merchants.at(scale) + w.RoutingPeers.at(scale)
}

// MerchantNumbers returns the range of the merchants among the peers at a scale.
func (w *Workload) MerchantNumbers(scale float64) (first, end int) {
	return w.Phones.at(scale), w.Phones.at(scale) + w.Merchants.at(scale)
}

// CheckSize refuses, before any work, a run that cannot be planned.
func (w *Workload) CheckSize(scale, load float64) error {
	factor := bounds{1e-6, 1e6}
	if _, ok := factor.holds(scale); !ok {
		return fmt.Errorf("scale: must be a number %v", factor)
	}
	if _, ok := factor.holds(load); !ok {
		return fmt.Errorf("load: must be a number %v", factor)
	}
	phones, merchants := w.Phones.Count*w.Phones.Channels, w.Merchants.Count*w.Merchants.Channels
	if float64(phones+merchants+w.RoutingPeers.Count*w.RoutingPeers.Channels)*scale > maxChannels {
		return fmt.Errorf("scale: %g makes more than %d channels", scale, maxChannels)
	}
	if p := w.Phones; p.On > 0 && max(2, float64(p.Count)*scale)*w.Duration.Seconds()/(p.On+p.Off).Seconds() > maxSessions {
		return fmt.Errorf("phones.session_s: makes more than %d sessions", maxSessions)
	}
	var payments, sats float64
	for i, f := range w.Flows {
		n := f.Rate.area(w.Duration.Seconds()) * scale * load
		payments, sats = payments+n, sats+n*f.AmountSat.Max
		written := map[Group]int{Phones: phones, Merchants: merchants, Everyone: phones + merchants}[f.From]
		if each := 2 * f.Rate.Peak() * load / float64(written); f.Even && each > w.ChannelCap {
			return fmt.Errorf("flow[%d].rate: at load %g it puts %g payments a second on each channel, over channel_cap", i+1, load, each)
		}
	}
	if payments > maxPayments || sats > 1e17 {
		return fmt.Errorf("flow: at scale %g and load %g the flows hold over %d payments, or could move over 1e17 sat", scale, load, maxPayments)
	}
	return nil
}

func (s *Schedule) populate(p Population, phones bool, r *rand.Rand) {
	for range p.at(s.Scale) {
		peer := Peer{RiskSat: p.RiskSat, Phone: phones, RTT: seconds(p.RTTMillis.draw(r) / 1000), Sessions: drawSessions(p, s.Duration, r)}
		for range p.Channels {
			peer.Channels = append(peer.Channels, len(s.Channels))
			s.Channels = append(s.Channels, Channel{Peer: len(s.Peers), Opening: ln.Sat(p.CapacitySat+1) / 2})
		}
		s.Peers = append(s.Peers, peer)
	}
}

func drawSessions(p Population, until time.Duration, r *rand.Rand) []Session {
	if p.On == 0 {
		return []Session{{Span: Span{0, Forever}}}
	}
	length := func(mean time.Duration) time.Duration { return seconds(r.ExpFloat64() * mean.Seconds()) }
	var sessions []Session
	var t time.Duration
	if r.Float64()*float64(p.On+p.Off) >= float64(p.On) {
		t = length(p.Off)
	}
	for t < until {
		end := t + length(p.On)
		sessions = append(sessions, Session{Span: Span{t, end}})
		t = end + length(p.Off)
	}
	return sessions
}

func (s *Schedule) drawSuspensions() {
	r := s.stream(streamSuspensions)
	for _, phone := range s.Peers[:s.phones] {
		for i := range phone.Sessions {
			session := &phone.Sessions[i]
			session.Suspends = r.Float64() < s.Phones.SuspendShare && session.End < s.Duration
		}
	}
}

// Payments draws the payments, in time order.
func (s *Schedule) Payments() iter.Seq[Payment] {
	return func(yield func(Payment) bool) {
		_ = s.drawPayments(yield) // the same draws worked in Plan
	}
}
