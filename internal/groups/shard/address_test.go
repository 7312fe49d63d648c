package shard_test

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/htlcswitch"
)

// A letter without an address would be read by a shard that no longer has what it is about.
func TestEveryLetterToAShardSaysWhichSlotsItIsFor(t *testing.T) {
	var forTheGroup []string
	for _, kind := range codec.Registered() {
		letter := reflect.New(kind).Interface()
		switch letter.(type) {
		case slot.Addressed, slot.Divisible, slot.Broadcast:
		case letters.ToShard, htlcswitch.Letter:
			forTheGroup = append(forTheGroup, kind.Name())
		}
	}
	require.ElementsMatch(t, []string{"LeaseGrant", "LeaseRecall", "SwapIn", "laneFull", "secondCopy", "void"}, forTheGroup)
}
