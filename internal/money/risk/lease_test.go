package risk

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

const modelLimit ln.Sat = 1_000_000

// model is a Pool and its shards, with mail that arrives in order and at any time.
type model struct {
	t      *testing.T
	rand   *rand.Rand
	now    time.Time
	pool   *Pool
	shards []*modelShard
}

type modelShard struct {
	lease    *Lease
	inFlight []ln.Msat
	waiting  []ln.Msat
	refused  int
	up       []Report
	down     []any
}

func newModel(t *testing.T, seed uint64, shards int) *model {
	m := &model{t: t, rand: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0)}
	for range shards {
		m.shards = append(m.shards, &modelShard{lease: NewLease(modelLimit, false, false)})
	}
	return m
}

func (m *model) Grant(i int, g Grant)   { m.shards[i].down = append(m.shards[i].down, g) }
func (m *model) Recall(i int, r Recall) { m.shards[i].down = append(m.shards[i].down, r) }

// step is one of a shard's, with some letters and new payments.
func (m *model) step(s *modelShard, letters int, payments ...ln.Msat) {
	for ; letters > 0 && len(s.down) > 0; letters, s.down = letters-1, s.down[1:] {
		switch letter := s.down[0].(type) {
		case Grant:
			s.lease.Granted(letter)
		case Recall:
			s.lease.Recalled(letter)
		}
	}
	if s.lease.Retry(m.now) {
		payments, s.waiting = append(payments, s.waiting...), nil
	}
	for _, amount := range payments {
		switch a := s.lease.NewAccount(); a.Judge(amount) {
		case Fits:
			a.Count(amount)
			s.inFlight = append(s.inFlight, amount)
		case Wait:
			s.waiting = append(s.waiting, amount)
		case Full:
			s.refused++
		}
	}
	r, due := s.lease.EndStep(m.now, len(s.up) == 0, m.rand)
	if due {
		s.up = append(s.up, r)
	}
	var staked ln.Msat
	for _, s := range m.shards {
		staked += s.lease.Used()
	}
	require.LessOrEqual(m.t, staked, modelLimit.Msat())
}

func (m *model) hear(i int) {
	if s := m.shards[i]; len(s.up) > 0 {
		if m.pool == nil {
			m.pool = &Pool{}
			m.pool.Resize(slices.Repeat([]int{1}, len(m.shards)), m)
		}
		m.pool.Hear(i, s.up[0], modelLimit, m)
		s.up = s.up[1:]
	}
}

func (m *model) end(s *modelShard, n int) {
	for ; n > 0 && len(s.inFlight) > 0; n, s.inFlight = n-1, s.inFlight[1:] {
		s.lease.NewAccount().Count(-s.inFlight[0])
	}
	m.step(s, 0)
}

func (m *model) failOver(s *modelShard, lostMail bool) {
	used := s.lease.Used()
	for ; len(s.inFlight) > 0 && m.rand.IntN(2) == 0; s.inFlight = s.inFlight[1:] {
		used -= s.inFlight[0] // it was only reserved, or its peer is trusted now
	}
	s.lease, s.waiting = NewLease(modelLimit, true, lostMail), nil
	s.lease.NewAccount().Count(used)
	if lostMail {
		s.up, s.down = nil, nil
	}
	m.step(s, 0)
}

func (m *model) drain() {
	for range 1000 {
		busy := false
		for i, s := range m.shards {
			busy = busy || len(s.up)+len(s.down) > 0
			m.hear(i)
			m.step(s, 1)
		}
		if !busy {
			return
		}
	}
	m.t.Fatal("the letters never end")
}

func TestLeasesNeverPassTheLimitAndNoneIsLost(t *testing.T) {
	for seed := range uint64(300) {
		m := newModel(t, seed, 1+int(seed%5))
		for range 1500 {
			i := m.rand.IntN(len(m.shards))
			switch s, n := m.shards[i], m.rand.IntN(200); {
			case n < 40:
				m.step(s, m.rand.IntN(2), 1+ln.Msat(m.rand.Int64N(int64(modelLimit.Msat())>>m.rand.IntN(6))))
			case n < 60:
				m.end(s, 1)
			case n < 120:
				m.step(s, 1+m.rand.IntN(3))
			case n < 185:
				m.hear(i)
			case n < 193:
				m.now = m.now.Add(GrantWait / 2)
			case n < 199:
				m.failOver(s, n == 198)
			default: // an override of the control group
				m.pool = nil
			}
		}
		for _, s := range m.shards {
			s.waiting = nil
			m.end(s, len(s.inFlight))
		}
		m.drain()
		for _, s := range m.shards {
			m.step(s, 0, modelLimit.Msat()/2, modelLimit.Msat()/2)
			m.drain()
			require.Len(t, s.inFlight, 2, "any shard can have the whole limit; seed %d", seed)
			m.end(s, 2)
		}
	}
}

func TestSmallPaymentsNeedNoLetters(t *testing.T) {
	m := newModel(t, 1, 4)
	s := m.shards[0]
	m.step(s, 0, 1_000_000)
	m.drain()
	for range 100 {
		m.end(s, 1)
		m.step(s, 0, 5_000_000)
		require.Len(t, s.inFlight, 1)
		require.Empty(t, s.up)
	}
}

func TestASilentPoolRefusesInTimeAndIsSentOneLetter(t *testing.T) {
	m := newModel(t, 1, 2)
	s := m.shards[0]
	m.step(s, 0, 1000)
	require.Equal(t, m.now.Add(GrantWait), s.lease.Due())
	for i := range 5 {
		m.now = m.now.Add(GrantWait)
		m.step(s, 0, 1000)
		require.Equal(t, i+2, s.refused)
	}
	require.Len(t, s.up, 1)
}

func TestAGrantFromBeforeAMoveDoesNotGiveBackWhatHasMoved(t *testing.T) {
	lease, tickets, now := NewLease(1000, false, false), rand.NewPCG(1, 1), time.Now()
	ask := func(amount ln.Msat) Grant {
		require.Equal(t, Wait, lease.NewAccount().Judge(amount))
		report, due := lease.EndStep(now, true, tickets)
		require.True(t, due)
		return Grant{Ticket: report.Ticket, Lease: 500_000}
	}
	moved := lease.NewAccount()
	lease.Granted(ask(450_000))
	moved.Count(450_000)
	late := ask(450_000)
	moved.Release()
	lease.Granted(late)
	require.True(t, lease.Retry(now))
	ask(450_000)
}
