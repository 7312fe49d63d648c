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
	// let is when it left the line, or was tried if it did not wait in one.
	due, tried, let, queued time.Duration
	stage                   int
	asking, granted         bool
	payer                   *Backoff
	// from and to are the machines of its payer and its payee.
	from, to *machine
}

// at is the machine of its next stage.
func (p *payment) at() *machine {
	if p.stage == 2 || p.stage == 4 || p.stage == 5 {
		return p.to
	}
	return p.from
}

// scenario gives the load and the processor's speed over time, as multiples of the capacity.
type scenario struct {
	seed           uint64
	length         time.Duration
	offered, speed func(time.Duration) float64
	// blackout is for how long from 20 s the network holds everything back.
	blackout  time.Duration
	noRetries bool
	// inNetwork has the queue stand between the machines, where no probe passes.
	inNetwork bool
	// askCost, if set, replaces the usual one.
	askCost float64
	// others gives the speed of each further machine. Each machine is offered the same load.
	others []func(time.Duration) float64
}

// machine has a noisy processor.
type machine struct {
	client *Client
	speed  func(time.Duration) float64
	queue  []*payment
	payers [modelPayers]Backoff
	noise  float64
	// credit is the work that the processor may still do, in stages.
	credit float64
	report Report
	// told is whether payers have heard that they must ask.
	limiting, told bool
}

// model is a hub, and payers who hear from it late and retry as it advises.
type model struct {
	scenario
	rand     *rand.Rand
	machines []*machine
	now      time.Duration
	// later holds what is due in each tick.
	later [1 << 12][]func()

	// These are by the second: successes when they end, first attempts that were refused, and requests.
	paid, refused, asked [200]int
	// limited counts the ticks in which a machine had a limit.
	limited [200]int
	// These have the times of the payments that succeeded: from their last attempt, from their first, and without a wait in line.
	admitted, took, inFlight []time.Duration
	slowest                  time.Duration
	abandoned                int
	// attempts has the times of admitted again, by the second in which each began.
	attempts [200][]time.Duration
}

func (s scenario) run() *model {
	m := &model{scenario: s, rand: rand.New(rand.NewPCG(s.seed, 0))}
	for _, speed := range slices.Insert(s.others, 0, s.speed) {
		c := &machine{client: new(Controller).Join(), speed: speed, noise: 1}
		if s.inNetwork {
			c.client.controller.NetworkWait = func() time.Duration { return m.wait(c) }
		}
		m.machines = append(m.machines, c)
	}
	for arrival := 0.0; m.now < s.length; m.now += tick {
		for arrival += s.offered(m.now) * m.capacity() * tick.Seconds(); arrival > 0; arrival -= m.rand.ExpFloat64() {
			from := m.anyMachine()
			m.try(&payment{due: m.now, payer: &from.payers[int(modelPayers*math.Pow(m.rand.Float64(), 2))], from: from, to: m.anyMachine()})
		}
		due := m.due(m.now)
		for _, f := range *due {
			f()
		}
		*due = (*due)[:0]
		for _, c := range m.machines {
			if speed := c.speed(m.now); speed > 0 {
				m.work(c, speed)
			}
		}
	}
	slices.Sort(m.admitted)
	slices.Sort(m.took)
	slices.Sort(m.inFlight)
	return m
}

func (m *model) capacity() float64 { return float64(modelCapacity * len(m.machines)) }

func (m *model) anyMachine() *machine {
	if len(m.machines) == 1 {
		return m.machines[0]
	}
	return m.machines[m.rand.IntN(len(m.machines))]
}

func (m *model) due(at time.Duration) *[]func() { return &m.later[int(at/tick)%len(m.later)] }

func (m *model) after(least, most time.Duration, f func()) {
	due := m.due(m.now + least + time.Duration(m.rand.Int64N(int64(most-least))))
	*due = append(*due, f)
}

func (m *model) try(p *payment) {
	p.tried, p.let, p.asking = m.now, m.now, p.from.told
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
	m.after(held+30*time.Millisecond, held+200*time.Millisecond, func() { m.enqueue(p) })
}

func (m *model) enqueue(p *payment) {
	c := p.at()
	p.queued, c.queue = m.now, append(c.queue, p)
}

func (m *model) wait(c *machine) time.Duration {
	if len(c.queue) == 0 {
		return 0
	}
	return m.now - c.queue[0].queued
}

func (m *model) work(c *machine, speed float64) {
	if m.now%(200*time.Millisecond) == 0 {
		c.noise = 1 + 0.5*(c.noise-1) + 0.08*m.rand.NormFloat64()
	}
	batching := 1.25 * (m.wait(c).Seconds() + 0.02) / (m.wait(c).Seconds() + 0.035)
	c.credit = min(c.credit, 0) + speed*c.noise*batching*modelCapacity*stages*tick.Seconds()
	c.report.Probes = 1
	if !m.inNetwork {
		c.report.Waited = m.wait(c)
	}
	for ; c.credit > 0 && len(c.queue) > 0; c.queue = c.queue[1:] {
		m.serve(c, c.queue[0])
	}
	status, decided := c.client.Exchange(epoch.Add(m.now), c.report)
	c.report, c.limiting = Report{InFlight: c.report.InFlight}, status.Limiting
	m.after(m.wait(c)+100*time.Millisecond, m.wait(c)+101*time.Millisecond, func() { c.told = status.Asking })
	if limit, _ := c.client.controller.Figures(); limit > 0 {
		m.limited[m.now/time.Second]++
	}
	for _, r := range decided {
		m.answer(r.Peer.(*payment), r.Admitted, r.RetryAfter)
	}
}

func (m *model) answer(p *payment, admitted bool, retryAfter time.Duration) {
	switch {
	case admitted && !p.asking:
		p.granted, p.let = true, m.now
		m.enqueue(p)
		p.from.report.InFlight++
	case admitted:
		p.asking, p.granted = false, true
		p.from.report.InFlight++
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

func (m *model) serve(c *machine, p *payment) {
	if p.asking {
		c.credit -= cmp.Or(m.askCost, askCost)
		m.asked[m.now/time.Second]++
		p.from.report.Requests = append(p.from.report.Requests, &Request{Payments: 1, Age: p.tried - p.due, Peer: p})
		return
	}
	if p.stage == 0 && !p.granted && c.limiting {
		p.from.report.Requests = append(p.from.report.Requests, &Request{Payments: 1, Sent: true, Peer: p})
		return
	}
	c.credit--
	p.stage++
	switch p.stage {
	case 1:
		p.from.report.Arrived++
		if !p.granted {
			p.from.report.InFlight++
		}
	case 2:
		p.from.report.Committed++
	case paidAt:
		p.from.report.InFlight--
		m.paid[m.now/time.Second]++
		m.admitted, m.slowest = append(m.admitted, m.now-p.tried), max(m.slowest, m.now-p.due)
		m.took, m.inFlight = append(m.took, m.now-p.due), append(m.inFlight, m.now-p.let)
		m.attempts[p.tried/time.Second] = append(m.attempts[p.tried/time.Second], m.now-p.tried)
	case stages:
		return
	}
	m.travel(p)
}

func (m *model) p99() time.Duration { return percentile(m.admitted, 99) }

// attemptsFrom has the sorted times of the attempts that began from a second on, and succeeded.
func (m *model) attemptsFrom(second int) []time.Duration {
	return slices.Sorted(slices.Values(slices.Concat(m.attempts[second:]...)))
}

func percentile(sorted []time.Duration, p int) time.Duration { return sorted[len(sorted)*p/100] }

// leanest is the fewest successes in any 5 s between two seconds, as a part of the capacity.
func (m *model) leanest(from, to int) float64 {
	least := math.MaxInt
	for ; from+5 <= to; from++ {
		least = min(least, total(m.paid[from:from+5]))
	}
	return float64(least) / 5 / m.capacity()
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
