package shard_test

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/htlcswitch"
	"harborlane.example/spliced/internal/protocol/letters"
)

// A letter without an address would be read by a shard that no longer has what it is about.
func TestEveryLetterToAShardSaysWhichSlotsItIsFor(t *testing.T) {
	var forTheGroup []string
	for _, kind := range codec.Registered() {
		letter := reflect.New(kind).Interface()
		switch letter.(type) {
		case slot.Addressed, slot.Divisible, slot.Broadcast:
		default:
			if _, ours := letter.(letters.ToShard); ours || htlcswitch.IsLetter(letter) {
				forTheGroup = append(forTheGroup, kind.Name())
			}
		}
	}
	require.ElementsMatch(t, []string{"LeaseGrant", "LeaseRecall", "SwapIn", "laneFull", "secondCopy", "void"}, forTheGroup)
}
