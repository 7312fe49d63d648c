package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica/core"
)

// keepCalls returns the call packets that machine 1 sends from now on.
func keepCalls(w *world) *[][]byte {
	var calls [][]byte
	w.intercept = func(from, _ int, packet []byte) bool {
		if from == 1 && core.IsCall(packet) {
			calls = append(calls, packet)
		}
		return false
	}
	return &calls
}

func TestLateCopyOfAnAnsweredCallIsNotCarriedOut(t *testing.T) {
	for seed := range uint64(8) {
		w, failover := running(t, seed, 1), seed > 0
		calls := keepCalls(w)
		require.True(t, w.run(time.Second, w.call(w.machines[1], w.groups[0], &write{1})))
		if failover {
			w.machines[0].crash()
			w.run(5*time.Second, nil)
		}
		before := w.groups[0].longest
		for to := range 3 {
			if to != 1 {
				w.deliver(1, to, (*calls)[0])
			}
		}
		w.run(time.Second, nil)
		require.Equal(t, before, w.groups[0].longest)
	}
}

func TestOvertakenCallIsSentAnew(t *testing.T) {
	w, lost := running(t, 1, 1), false
	w.intercept = func(_, _ int, packet []byte) bool {
		first := core.IsCall(packet) && !lost
		lost = lost || first
		return first
	}
	first := w.call(w.machines[1], w.groups[0], &write{1})
	require.True(t, w.run(time.Second, w.call(w.machines[1], w.groups[0], &write{1})))
	require.False(t, first())
	require.True(t, w.run(3*time.Second, first))
}

type longRequest struct{ Data []byte }

func init() {
	codec.Register(codec.Messages{
		60900: &longRequest{},
	})
}

func TestALongCallIsGivenTimeToTravel(t *testing.T) {
	w, sent := running(t, 1, 1), 0
	w.intercept = func(_, _ int, packet []byte) bool {
		if core.IsCall(packet) {
			sent++
		}
		return core.IsCall(packet)
	}
	w.call(w.machines[1], w.groups[0], &longRequest{make([]byte, 10<<20)})
	w.run(1500*time.Millisecond, nil)
	require.Equal(t, 1, sent)
	w.run(time.Second, nil)
	require.Equal(t, 2, sent)

	// It has a second to travel, and then waits for 2, 4, 8 and 16 s, and 16 s from then on.
	for i, wait := range []int{3, 5, 9, 17, 17} {
		w.run(time.Duration(wait-1)*time.Second, nil)
		require.Equal(t, 2+i, sent)
		w.run(time.Second, nil)
		require.Equal(t, 3+i, sent)
	}
}
