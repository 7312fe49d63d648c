package move_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
)

// The groups start one after another, as their elections end.
func TestWhatTwoGroupsSayInASurveyDoesNotGrowWithTheHub(t *testing.T) {
	const shards = 32
	h, sent := newHub(1, shards), map[[2]group.Index]int{}
	h.mail.Drop = func(from, to group.Index, body any) bool {
		if fmt.Sprintf("%T", body) == "*move.answer" {
			sent[[2]group.Index{from, to}] += len(codec.Marshal(body))
		}
		return false
	}
	for _, g := range h.groups {
		h.overrideInPlace(g)
	}
	for _, g := range h.groups {
		g.Restart()
		h.world.Run()
	}
	h.world.Advance(time.Second)
	h.settled(t)
	require.Len(t, sent, (shards+1)*shards)
	for pair, bytes := range sent {
		require.Less(t, bytes, 150, "groups %v", pair)
	}
}
