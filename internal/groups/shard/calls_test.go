package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestARepeatedSpliceRequestOutlivesItsChannel(t *testing.T) {
	w, alice, _ := rig.Pair(t, rig.Options{})
	request := op.RequestSplice{Key: "first", Channel: alice.View().Alias, Amount: 100_000, Mode: op.SpliceNow}
	rig.Ask[op.Splice](alice.Node, &request)
	w.Mine(6)
	locked := alice.Splice()
	require.Equal(t, op.SpliceLocked, locked.Status)

	rig.Ask[op.Channel](alice.Node, &op.Close{Channel: request.Channel})
	w.Mine(6)
	require.Equal(t, op.ChannelClosed, alice.View().Status)
	require.Equal(t, &locked, rig.Ask[op.Splice](alice.Node, &request))

	request.Key = "second"
	require.Equal(t, op.NotFound, rig.Ask[op.Error](alice.Node, &request).Code)
}
