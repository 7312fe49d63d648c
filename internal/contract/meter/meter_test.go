package meter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

var start = time.Unix(1_000_000, 0)

func TestAReadingIsTheLastMinuteAndTheTotalIsAll(t *testing.T) {
	m, now := new(Meter), start
	for range 200 {
		now = now.Add(time.Second)
		m.Settled(now.Add(-40*ms), now)
		m.Settled(time.Time{}, now)
		m.Failed(op.Busy, now)
	}
	m.Settled(now.Add(-time.Hour), now)
	total := m.Total()
	require.Equal(t, []uint64{401, 200, 201}, []uint64{total.Settled, total.Failed, total.Latency.Count()})
	_, within := total.Latency.Quantile(1)
	require.False(t, within)

	sent, err := codec.Unpack(codec.Pack(m.Read(&Read{}, now)))
	require.NoError(t, err)
	r := Merge([]*Reading{sent.(*Reading), m.Read(&Read{}, now)})
	require.Equal(t, []uint64{240, 120, 4, 4}, []uint64{r.Settled, r.Failed, r.PerSecond[0], r.PerSecond[History-1]})
	p99, _ := r.Latency.Quantile(0.99)
	require.Equal(t, 50*ms, p99)
	require.Zero(t, m.Read(&Read{}, now.Add(2*time.Minute)).Settled)
}

func TestPausesAreKeptForTheNewestSettlements(t *testing.T) {
	m := new(Meter)
	for id := range uint64(keptSettlements + 2) {
		m.Paused(id, 7, 30*ms)
		m.Paused(id, 7, 20*ms)
	}
	require.Empty(t, m.Read(&Read{Settlement: 1}, start).Pauses)
	require.Equal(t, map[ln.ShortID]Pauses{7: {2, 30 * ms}}, m.Read(&Read{Settlement: 2}, start).Pauses)
}

func TestCountingAllocatesNothing(t *testing.T) {
	m := new(Meter)
	require.Zero(t, testing.AllocsPerRun(100, func() { m.Settled(start, start.Add(ms)) }))
}

func BenchmarkForwarded(b *testing.B) {
	m, now := new(Meter), start.Add(40*ms)
	for b.Loop() {
		m.Settled(start, now)
	}
}
