package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/groups/shard/service"
)

func TestAPhaseRunsInOrderAndIsDueWithItsSoonestService(t *testing.T) {
	var r service.Registry
	var ran []int
	for i, due := range []time.Time{time.Unix(9, 0), time.Unix(5, 0), {}} {
		r.OnStep(service.Review, func() time.Time {
			ran = append(ran, i)
			return due
		})
	}
	require.Zero(t, r.Tick(service.Prepare))
	require.Equal(t, time.Unix(5, 0), r.Tick(service.Review))
	require.Equal(t, []int{0, 1, 2}, ran)
}

func TestEveryServiceGetsABlockWhateverTheOthersDo(t *testing.T) {
	var r service.Registry
	given := 0
	for _, changed := range []bool{true, false} {
		r.OnBlock(func(*chain.Block) bool {
			given++
			return changed
		})
	}
	require.True(t, r.Block(&chain.Block{}))
	require.Equal(t, 2, given)
}

func TestEachTypeOfMessageHasOneService(t *testing.T) {
	var r service.Registry
	var heard ln.NodeID
	handle := func(from ln.NodeID, _ *lnwire.AskHeight) { heard = from }
	service.OnMessage(&r, handle)
	require.True(t, r.Message(ln.NodeID{1}, &lnwire.AskHeight{}))
	require.False(t, r.Message(ln.NodeID{2}, &lnwire.Height{}))
	require.Equal(t, ln.NodeID{1}, heard)
	require.Panics(t, func() { service.OnMessage(&r, handle) })
}
