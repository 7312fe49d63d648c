package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/crypto/curve"
)

func (l *ledger) misread() {
	l.write(1)
	batch := l.env.Curve()
	batch.Each(3, func(i int) {
		batch.Public(curve.Scalar{1}, new(curve.Point))
		if i == 1 {
			codec.Stored[head]([]byte{0xff})
		}
		batch.Wait()
	})
}

func TestARowThatCannotBeDecodedStopsNoOtherGroup(t *testing.T) {
	w := running(t, 1, 4)
	w.expectedError = "a group has met a row that it cannot decode, and starts anew"
	m, faulty := w.machines[0], w.groups[0]
	before := w.readHead(0)
	call := &core.Call{Group: faulty.id, Request: &misread{}, Answer: func(any) { t.Error("a Step that did not finish has answered") }}
	call.Enter(m.life.core)
	for range 10 {
		for _, other := range w.groups[1:] {
			require.True(t, w.run(time.Second, w.call(m, other, &write{1})))
		}
		w.run(time.Second, nil)
	}
	require.True(t, w.run(time.Minute, func() bool { return m.status().Blocked }))
	m.life.core.Cancel(call)
	require.True(t, w.reads(0, time.Minute))
	require.Equal(t, before, w.readHead(0))
}

func (l *ledger) multiply(faulty bool) {
	out := new(curve.Point)
	if faulty {
		out = nil
	}
	l.env.Curve().Public(curve.Scalar{1}, out)
	l.env.Curve().Wait()
	require.Equal(l.t, curve.Public(curve.Scalar{1}), *out)
}

func TestAPanicOfTheCurveCostsTheGroupsThatShareItOneRestart(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	w.expectedError = "a step has panicked, and its group starts anew"
	require.True(t, w.run(10*time.Second, func() bool { return w.seen["leaderships"] == 2 }))
	m := w.machines[0]
	c := m.life.core
	c.ContainPanics = true
	faulty := &core.Call{Group: w.groups[0].id, Request: &multiply{Faulty: true}, Answer: func(any) { t.Error("a Step that did not finish has answered") }}
	faulty.Enter(c)
	require.True(t, w.run(time.Second, w.call(m, w.groups[1], &multiply{})))
	require.EqualValues(t, 3, c.Meter.Panics.Load(), "both at first, and then the faulty one alone")
	c.Cancel(faulty)
	require.True(t, w.run(time.Second, w.call(m, w.groups[0], &multiply{})))
}
