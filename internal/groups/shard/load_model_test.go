package shard

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lnwire"
)

const (
	modelTick = 5 * time.Millisecond
	// A payment queues for the worker modelStages times, and has succeeded after modelPaidAt of them.
	modelStages, modelPaidAt = 6, 4
	// modelCapacity is the payments a second at a wait of 40 ms. Fuller batches give up to half more.
	modelCapacity = 500
	modelPeers    = 256
)

type modelPayment struct {
	due, sent, queued time.Duration
	peer, stage       int
	refusals          int
}

// model is a machine with a noisy processor, and payers who hear of its ration late and retry as the lab's do.
type model struct {
	rand *rand.Rand
	load *Load
	now  time.Duration
	// later holds what is due in each tick.
	later [1 << 12][]func()
	queue []*modelPayment
	terms [modelPeers]terms
	speed float64
	// credit is the work that the worker may still do, in stages.
	credit float64
	sample loadSample

	// These are by the second: successes when they end, and payments that met a refusal when they were due.
	paid, refused [200]int
	admitted      []time.Duration
}

// runModel offers a multiple of the capacity, to a worker that does nothing while stalled.
func runModel(seed uint64, length time.Duration, offered func(time.Duration) float64, stalled func(time.Duration) bool) *model {
	m := &model{rand: rand.New(rand.NewPCG(seed, 0)), load: NewLoad(), speed: 1}
	for arrival := 0.0; m.now < length; m.now += modelTick {
		for arrival += offered(m.now) * modelCapacity * modelTick.Seconds(); arrival > 0; arrival -= m.rand.ExpFloat64() {
			m.try(&modelPayment{due: m.now, peer: m.rand.IntN(modelPeers)})
		}
		due := m.due(m.now)
		for _, f := range *due {
			f()
		}
		*due = (*due)[:0]
		if stalled == nil || !stalled(m.now) {
			m.work()
		}
	}
	slices.Sort(m.admitted)
	return m
}

func (m *model) clock() time.Time { return time.Unix(1e9, 0).Add(m.now) }

func (m *model) after(least, most time.Duration, f func()) {
	due := m.due(m.now + least + time.Duration(m.rand.Int64N(int64(most-least))))
	*due = append(*due, f)
}

func (m *model) due(at time.Duration) *[]func() { return &m.later[int(at/modelTick)%len(m.later)] }

func (m *model) try(p *modelPayment) {
	if t := &m.terms[p.peer]; t.bind(m.clock()) {
		share := float64(t.share) / lnwire.WholeShare
		if p.refusals > 0 {
			share *= float64(t.RetryShare) / lnwire.WholeShare
		}
		if m.rand.Float64() >= share {
			m.refuse(p)
			return
		}
	}
	p.sent = m.now
	m.travel(p)
}

func (m *model) refuse(p *modelPayment) {
	if p.refusals == 0 {
		m.refused[p.due/time.Second]++
	}
	wait := min(100*time.Millisecond<<min(p.refusals, 4), time.Second)
	p.refusals++
	if m.now+wait < p.due+30*time.Second {
		m.after(wait*3/4, wait*5/4, func() { m.try(p) })
	}
}

func (m *model) travel(p *modelPayment) {
	m.after(30*time.Millisecond, 150*time.Millisecond, func() { p.queued, m.queue = m.now, append(m.queue, p) })
}

func (m *model) wait() time.Duration {
	if len(m.queue) == 0 {
		return 0
	}
	return m.now - m.queue[0].queued
}

func (m *model) work() {
	if m.now%(200*time.Millisecond) == 0 {
		m.speed = 1 + 0.5*(m.speed-1) + 0.08*m.rand.NormFloat64()
	}
	batching := 1.5 * (m.wait().Seconds() + 0.01) / (m.wait().Seconds() + 0.035)
	m.credit = min(m.credit, 1) + m.speed*batching*modelCapacity*modelStages*modelTick.Seconds()
	m.sample.waited, m.sample.probes = m.wait(), 1
	for ; m.credit >= 1 && len(m.queue) > 0; m.credit-- {
		m.serve(m.queue[0])
		m.queue = m.queue[1:]
	}
	ration, now := m.load.report(m.clock(), m.sample), m.clock()
	m.sample = loadSample{}
	const ticks = int(tourTakes / modelTick)
	for peer := int(m.now/modelTick) % ticks; peer < modelPeers; peer += ticks {
		_, luck := math.Modf(float64(peer)*math.Phi + m.now.Seconds()/luckTurns.Seconds())
		// Advice waits at the gate, and then for the link.
		m.after(m.wait()+40*time.Millisecond, m.wait()+130*time.Millisecond, func() { m.terms[peer] = ration.terms(luck, now) })
	}
}

func (m *model) serve(p *modelPayment) {
	p.stage++
	switch p.stage {
	case 2:
		m.sample.admitted++
	case modelPaidAt:
		m.paid[m.now/time.Second]++
		if p.sent > 10*time.Second {
			m.admitted = append(m.admitted, m.now-p.sent)
		}
	case modelStages:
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

// rush is a load that stands at peak from 10 s to 60 s.
func rush(peak float64) func(time.Duration) float64 {
	return func(t time.Duration) float64 {
		if t < 10*time.Second || t >= 60*time.Second {
			return 0.6
		}
		return peak
	}
}

func TestOverloadIsSteadyAndSoonOver(t *testing.T) {
	for seed, peak := range []float64{1.3, 2, 2, 4} {
		m := runModel(uint64(seed), 100*time.Second, rush(peak), nil)
		require.Greater(t, m.leanest(11, 60), 0.9, "successes at %v times the capacity", peak)
		if peak <= 2 {
			require.Less(t, m.p99(), 1500*time.Millisecond, "what is admitted is fast")
			require.Less(t, total(m.refused[65:]), 35*modelCapacity/100, "5 s after the rush, new payments go through")
		}
		require.True(t, m.load.ration.whole(), "nothing is rationed once the retries have ended")
	}
}

func TestNothingIsRefusedJustUnderCapacity(t *testing.T) {
	for seed := range uint64(4) {
		m := runModel(seed, 60*time.Second, rush(0.95), nil)
		require.Zero(t, total(m.refused[:]))
	}
}

func TestAStallDoesNotBecomeRefusals(t *testing.T) {
	for seed, stall := range []time.Duration{300 * time.Millisecond, time.Second, time.Second, 2 * time.Second} {
		m := runModel(uint64(seed), 60*time.Second, rush(0.95), func(t time.Duration) bool { return t >= 20*time.Second && t < 20*time.Second+stall })
		require.Zero(t, total(m.refused[:]), "after a stall of %v", stall)
	}
}

func TestRoundedSharesAverageToTheShare(t *testing.T) {
	for _, share := range []float64{1, 0.97, 0.5, 0.3, leastShare} {
		sum := 0.0
		for luck := range 1000 {
			sum += rounded(share, float64(luck)/1000)
		}
		require.InEpsilon(t, share, sum/1000, 0.002)
	}
}
