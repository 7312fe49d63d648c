package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAPurchaseThatABadRollCallHasFailedIsNotCarriedOut(t *testing.T) {
	m := newMarket(t)
	end := m.payer
	before, key := end.View(), m.Key()
	rig.Ask[op.Splice](end.Node, &op.RequestSplice{Key: key, Channel: end.Alias, Amount: -5000, Inbound: 500_000})
	m.Advance(time.Second)
	rig.Edit(end.Far.Out, func(call *lnwire.RollCall) { call.HubDelta = 0 })
	m.hub.Call(&op.Settle{Key: m.Key()})
	m.Advance(time.Minute)
	bad := rig.Last[*lnwire.RollCall](end.Far.Out)
	bad.HubDelta = 0
	m.Mine(150)

	end.Far.Out.Release()
	rig.Replace(end.Far.Out, func(start *lnwire.AttemptStart) []lnwire.Message { return []lnwire.Message{start, bad} })
	m.hub.Call(&op.Settle{Key: m.Key()})
	m.Advance(time.Minute)
	m.Mine(6)
	require.Equal(t, op.SpliceFailed, end.Splice().Status)
	require.Equal(t, before.Local, end.View().Local)
}
