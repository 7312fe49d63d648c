// Package meter counts a hub's forwarded payments and pauses, in memory. Each shard has a Meter of its
// own on each machine, so counting a payment allocates nothing and waits for no other shard.
package meter

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	// History is how many whole seconds a Reading covers.
	History = 60
	// keptSettlements is how many settlements' pauses are remembered.
	keptSettlements = 32
)

// Forwards counts forwarded payments that have ended.
type Forwards struct {
	Settled uint64 `cbor:"1,keyasint"`
	Failed  uint64 `cbor:"2,keyasint"`
	// Latency runs from the offer on the outgoing channel to the preimage.
	Latency Histogram `cbor:"3,keyasint"`
}

// Add adds other to f.
func (f *Forwards) Add(other *Forwards) {
	f.Settled += other.Settled
	f.Failed += other.Failed
	f.Latency.add(&other.Latency)
}

// Pauses is how one settlement has paused one channel.
type Pauses struct {
	Count   int           `cbor:"1,keyasint"`
	Longest time.Duration `cbor:"2,keyasint"`
}

// Meter is safe for concurrent use. A nil one counts nothing.
type Meter struct {
	mu sync.Mutex
	// seconds is a ring that ends with the one under way. What falls out of it goes to earlier.
	seconds [History + 1]second
	earlier Forwards
	causes  map[op.Code]uint64
	pauses  map[uint64]map[ln.ShortID]Pauses
	events  [events]atomic.Uint64
}

type second struct {
	unix int64
	Forwards
}

func (m *Meter) slot(unix int64) *second { return &m.seconds[uint64(unix)%uint64(len(m.seconds))] }

// current returns the second under way.
func (m *Meter) current(now time.Time) *second {
	s := m.slot(now.Unix())
	if s.unix != now.Unix() {
		m.earlier.Add(&s.Forwards)
		*s = second{unix: now.Unix()}
	}
	return s
}

// Settled counts a payment that succeeded at now. offered is zero if this leader did not offer it.
func (m *Meter) Settled(offered, now time.Time) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.current(now)
	s.Settled++
	if !offered.IsZero() {
		s.Latency.observe(now.Sub(offered))
	}
}

// Failed counts a payment that failed at now.
func (m *Meter) Failed(cause op.Code, now time.Time) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.current(now).Failed++
	if m.causes == nil {
		m.causes = map[op.Code]uint64{}
	}
	m.causes[cause]++
}

// AddCauses adds all the failures that have been counted to sum.
func (m *Meter) AddCauses(sum map[op.Code]uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for cause, n := range m.causes {
		sum[cause] += n
	}
}

// Paused notes a pause that a settlement caused.
func (m *Meter) Paused(settlement uint64, channel ln.ShortID, length time.Duration) {
	if m == nil || settlement == 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.pauses == nil {
		m.pauses = map[uint64]map[ln.ShortID]Pauses{}
	}
	if m.pauses[settlement] == nil {
		if len(m.pauses) == keptSettlements {
			delete(m.pauses, slices.Min(slices.Collect(maps.Keys(m.pauses))))
		}
		m.pauses[settlement] = map[ln.ShortID]Pauses{}
	}
	was := m.pauses[settlement][channel]
	m.pauses[settlement][channel] = Pauses{was.Count + 1, max(was.Longest, length)}
}

// Total returns all that has been counted.
func (m *Meter) Total() *Forwards {
	m.mu.Lock()
	defer m.mu.Unlock()
	total := m.earlier
	for i := range m.seconds {
		total.Add(&m.seconds[i].Forwards)
	}
	return &total
}

// Read asks a shard for a Reading, with the pauses of one settlement.
type Read struct {
	Settlement uint64 `cbor:"1,keyasint"`
}

// Effect implements op.Request.
func (*Read) Effect() op.Effect { return op.Looks }

// Reading is the last minute, without the second that is under way.
type Reading struct {
	Forwards `cbor:"1,keyasint"`
	// PerSecond counts settled payments, oldest first.
	PerSecond [History]uint64       `cbor:"2,keyasint"`
	Pauses    map[ln.ShortID]Pauses `cbor:"3,keyasint"`
}

func init() {
	codec.Register(codec.Messages{
		500: &Read{},
		501: &Reading{},
	})
}

// Read answers a Read.
func (m *Meter) Read(request *Read, now time.Time) *Reading {
	r := &Reading{}
	if m == nil {
		return r
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range r.PerSecond {
		unix := now.Unix() - History + int64(i)
		if s := m.slot(unix); s.unix == unix {
			r.Add(&s.Forwards)
			r.PerSecond[i] = s.Settled
		}
	}
	r.Pauses = maps.Clone(m.pauses[request.Settlement])
	return r
}

// Merge adds up the readings of several shards.
func Merge(readings []*Reading) *Reading {
	sum := &Reading{Pauses: map[ln.ShortID]Pauses{}}
	for _, r := range readings {
		sum.Add(&r.Forwards)
		for i, n := range r.PerSecond {
			sum.PerSecond[i] += n
		}
		maps.Copy(sum.Pauses, r.Pauses)
	}
	return sum
}
