package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// input stands for what a link delivers.
type input struct{ dropped int }

func (i *input) Dropped() { i.dropped++ }

func TestInboxIsBounded(t *testing.T) {
	const bound = 65_536
	w := running(t, 1, 1)
	leader, tr := w.machines[0], w.groups[0]
	var last, extra input
	var answer any
	leader.life.Resume(core.Do(func(c *core.Core) {
		for range bound - 1 {
			c.Submit(tr.id, &group.Message{})
		}
		c.Submit(tr.id, &last)
		c.Submit(tr.id, &extra)
		c.Submit(tr.id, &group.Message{})
		(&core.Call{Group: tr.id, Request: &read{}, Answer: func(a any) { answer = a }}).Enter(c)
	}))
	w.run(time.Second, nil)
	require.Zero(t, last.dropped)
	require.Equal(t, 1, extra.dropped)
	require.Equal(t, bound-1, w.seen["messages"])
	require.IsType(t, &op.Error{}, answer)
	require.Equal(t, op.Busy, answer.(*op.Error).Code)
	require.True(t, w.run(time.Second, w.call(leader, tr, &write{1})), "the group serves again once it has caught up")
}

func TestWaitingCallsAreBounded(t *testing.T) {
	w := running(t, 1, 1)
	var answers []any
	for range 65_536 + 1 {
		call := &core.Call{Group: w.groups[0].id, Request: &read{}, Answer: func(a any) { answers = append(answers, a) }}
		call.Enter(w.machines[1].life.core)
	}
	require.Len(t, answers, 1)
	require.Equal(t, op.Busy, answers[0].(*op.Error).Code)
}
