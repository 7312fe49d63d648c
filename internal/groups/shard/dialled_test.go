package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestALesserTokenCannotHaveANodeDialWithoutBound(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{})
	connect := func(peer ln.NodeID, scoped bool) any {
		call := alice.Shard().Call(&op.Connect{Peer: peer, Addrs: []string{"127.0.0.1:1"}, Scoped: scoped})
		w.Run()
		return call.Answer
	}
	for i := range 2048 {
		require.IsType(t, &op.Done{}, connect(ln.NodeID{2, byte(i >> 8), byte(i)}, true))
	}
	require.IsType(t, &op.Error{}, connect(ln.NodeID{3}, true))
	require.IsType(t, &op.Done{}, connect(ln.NodeID{2}, true), "a repeat")
	require.IsType(t, &op.Done{}, connect(bob.ID, true), "a peer with a channel")
	require.IsType(t, &op.Done{}, connect(ln.NodeID{3}, false), "the admin")
}
