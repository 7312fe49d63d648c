package admission

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	tick = 5 * time.Millisecond
	// A payment queues for the processor at each of its stages, and has succeeded after paidAt of them.
	stages, paidAt = 6, 4
	// modelCapacity is the payments a second at a wait of 40 ms. Fuller batches give up to a quarter more.
	modelCapacity = 500
	// askCost is in stages.
	askCost = 0.1
	// modelPayers are so many that each pays about once a second at four times the capacity.
	modelPayers = 4 * modelCapacity
	giveUp      = 30 * time.Second
)

type payment struct {
	due, tried, queued time.Duration
	stage              int
	asking, granted    bool
	payer              *Backoff
}

// scenario gives the load and the processor's speed over time, as multiples of the capacity.
type scenario struct {
	seed           uint64
	length         time.Duration
	offered, speed func(time.Duration) float64
	// blackout is for how long from 20 s the network holds everything back.
	blackout  time.Duration
	noRetries bool
	// askCost, if set, replaces the usual one.
	askCost float64
}

// model is a machine with a noisy processor, and payers who hear from it late and retry as it advises.
type model struct {
	scenario
	rand   *rand.Rand
	client *Client
	now    time.Duration
	// later holds what is due in each tick.
	later  [1 << 12][]func()
	queue  []*payment
	payers [modelPayers]Backoff
	noise  float64
	// credit is the work that the processor may still do, in stages.
	credit float64
	report Report
	// told is whether payers have heard that they must ask.
	limiting, told bool

	// These are by the second: successes when they end, first attempts that were refused, and requests.
	paid, refused, asked [200]int
	// admitted has the time that each attempt took which succeeded, and slowest the longest from a first attempt.
	admitted  []time.Duration
	slowest   time.Duration
	abandoned int
}

func (s scenario) run() *model {
	m := &model{scenario: s, rand: rand.New(rand.NewPCG(s.seed, 0)), client: new(Controller).Join(), noise: 1}
	for arrival := 0.0; m.now < s.length; m.now += tick {
		for arrival += s.offered(m.now) * modelCapacity * tick.Seconds(); arrival > 0; arrival -= m.rand.ExpFloat64() {
			m.try(&payment{due: m.now, payer: &m.payers[int(modelPayers*math.Pow(m.rand.Float64(), 2))]})
		}
		due := m.due(m.now)
		for _, f := range *due {
			f()
		}
		*due = (*due)[:0]
		if speed := s.speed(m.now); speed > 0 {
			m.work(speed)
		}
	}
	slices.Sort(m.admitted)
	return m
}

func (m *model) due(at time.Duration) *[]func() { return &m.later[int(at/tick)%len(m.later)] }

func (m *model) after(least, most time.Duration, f func()) {
	due := m.due(m.now + least + time.Duration(m.rand.Int64N(int64(most-least))))
	*due = append(*due, f)
}

func (m *model) try(p *payment) {
	p.tried, p.asking = m.now, m.told
	if wait := p.payer.Wait(epoch.Add(m.now), m.now-p.due); p.asking && wait > 0 {
		m.refuse(p, wait)
	} else {
		m.travel(p)
	}
}

func (m *model) travel(p *payment) {
	var held time.Duration
	if m.now >= 20*time.Second {
		held = max(20*time.Second+m.blackout-m.now, 0)
	}
	m.after(held+30*time.Millisecond, held+200*time.Millisecond, func() { p.queued, m.queue = m.now, append(m.queue, p) })
}

func (m *model) wait() time.Duration {
	if len(m.queue) == 0 {
		return 0
	}
	return m.now - m.queue[0].queued
}

func (m *model) work(speed float64) {
	if m.now%(200*time.Millisecond) == 0 {
		m.noise = 1 + 0.5*(m.noise-1) + 0.08*m.rand.NormFloat64()
	}
	batching := 1.25 * (m.wait().Seconds() + 0.02) / (m.wait().Seconds() + 0.035)
	m.credit = min(m.credit, 0) + speed*m.noise*batching*modelCapacity*stages*tick.Seconds()
	m.report.Waited, m.report.Probes = m.wait(), 1
	for ; m.credit > 0 && len(m.queue) > 0; m.queue = m.queue[1:] {
		m.serve(m.queue[0])
	}
	status, decided := m.client.Exchange(epoch.Add(m.now), m.report)
	m.report, m.limiting = Report{InFlight: m.report.InFlight}, status.Limiting
	m.after(m.wait()+100*time.Millisecond, m.wait()+101*time.Millisecond, func() { m.told = status.Limiting })
	for _, r := range decided {
		m.answer(r.Peer.(*payment), r.Admitted, status.RetryAfter)
	}
}

func (m *model) answer(p *payment, admitted bool, retryAfter time.Duration) {
	switch {
	case admitted && !p.asking:
		p.granted, p.queued, m.queue = true, m.now, append(m.queue, p)
		m.report.InFlight++
	case admitted:
		p.asking, p.granted = false, true
		m.report.InFlight++
		m.travel(p)
	default:
		retryAfter -= time.Duration(m.rand.Int64N(int64(retryAfter / 4)))
		p.payer.Refused(epoch.Add(m.now), epoch.Add(p.due), p.tried == p.due, retryAfter)
		m.refuse(p, retryAfter)
	}
}

func (m *model) refuse(p *payment, retryAfter time.Duration) {
	if p.tried == p.due {
		m.refused[p.due/time.Second]++
	}
	if m.noRetries || m.now+retryAfter > p.due+giveUp {
		m.abandoned++
	} else {
		m.after(retryAfter+tick, retryAfter+2*tick, func() { m.try(p) })
	}
}

func (m *model) serve(p *payment) {
	if p.asking {
		m.credit -= cmp.Or(m.askCost, askCost)
		m.asked[m.now/time.Second]++
		m.report.Requests = append(m.report.Requests, &Request{Payments: 1, Age: p.tried - p.due, Peer: p})
		return
	}
	if p.stage == 0 && !p.granted && m.limiting {
		m.report.Requests = append(m.report.Requests, &Request{Payments: 1, Sent: true, Peer: p})
		return
	}
	m.credit--
	p.stage++
	switch p.stage {
	case 1:
		m.report.Arrived++
		if !p.granted {
			m.report.InFlight++
		}
	case paidAt:
		m.report.InFlight--
		m.paid[m.now/time.Second]++
		m.admitted, m.slowest = append(m.admitted, m.now-p.tried), max(m.slowest, m.now-p.due)
	case stages:
		return
	}
	m.travel(p)
}

func (m *model) p99() time.Duration { return m.admitted[len(m.admitted)*99/100] }

// leanest is the fewest successes in any 5 s between two seconds, as a part of the capacity.
func (m *model) leanest(from, to int) float64 {
	least := math.MaxInt
	for ; from+5 <= to; from++ {
		least = min(least, total(m.paid[from:from+5]))
	}
	return float64(least) / 5 / modelCapacity
}

func total(counts []int) (sum int) {
	for _, n := range counts {
		sum += n
	}
	return sum
}

// between is a value that stands at inside for some time, and at outside before and after.
func between(outside, inside float64, from, lasts time.Duration) func(time.Duration) float64 {
	return func(t time.Duration) float64 {
		if t < from || t >= from+lasts {
			return outside
		}
		return inside
	}
}

// surge rises from half the capacity to a peak within a second, and stays there from 15 to 35 s.
func surge(peak float64) func(time.Duration) float64 {
	return func(t time.Duration) float64 {
		return 0.5 + (peak-0.5)*max(0, min(t.Seconds()-14, 1, 36-t.Seconds()))
	}
}

func steady(value float64) func(time.Duration) float64 { return between(value, 0, 0, 0) }

// stalling is the speed on a host that stops the machine for about so long at a time, and lets it run for about so long in between.
func stalling(seed uint64, stops, runs time.Duration) func(time.Duration) float64 {
	draw := rand.New(rand.NewPCG(seed, 1))
	about := func(mean time.Duration) time.Duration {
		return time.Duration(float64(mean) * (0.3 + 1.4*draw.Float64()))
	}
	var from, until time.Duration
	return func(t time.Duration) float64 {
		if t >= until {
			from = t + about(runs)
			until = from + about(stops)
		}
		return between(1, 0, from, until-from)(t)
	}
}
