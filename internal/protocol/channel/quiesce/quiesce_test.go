package quiesce_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/protocol/channel/quiesce"
)

var start = quiesce.Clock{Now: time.Unix(1e9, 0)}

func TestOneEndSpeaksFirstHoweverStfuCross(t *testing.T) {
	for name, story := range map[string]struct{ asked, sent, peerInitiates, opened, first bool }{
		"we ask":                        {asked: true, sent: true, first: true},
		"the peer asks":                 {peerInitiates: true, opened: true},
		"both ask, and we opened":       {asked: true, sent: true, peerInitiates: true, opened: true, first: true},
		"both ask, and the peer opened": {asked: true, sent: true, peerInitiates: true},
		"the peer asks while we drain":  {asked: true, peerInitiates: true, opened: true},
	} {
		t.Run(name, func(t *testing.T) {
			var q quiesce.Quiescer
			if story.asked {
				q.Ask(start)
			}
			if story.sent {
				q.GoQuiet(start)
			}
			require.NoError(t, q.ReceiveStfu(story.peerInitiates, story.opened, start))
			require.Equal(t, story.sent, q.Quiescent())
			q.GoQuiet(start)
			require.True(t, q.Quiescent())
			require.Equal(t, story.first, q.Initiator())
			require.Equal(t, 1, q.Begun())
		})
	}
}

func TestStfuOutOfTurnIsRefused(t *testing.T) {
	var q quiesce.Quiescer
	require.ErrorContains(t, q.ReceiveStfu(false, true, start), "in answer to nothing")
	require.False(t, q.Paused())
	require.NoError(t, q.ReceiveStfu(true, true, start))
	require.ErrorContains(t, q.ReceiveStfu(true, true, start), "a second stfu")
}

func TestTheDeadlineIsFixedWhenAPauseBegins(t *testing.T) {
	for late, length := range map[time.Duration]time.Duration{0: 1750 * time.Millisecond, time.Minute: 1250 * time.Millisecond} {
		var q quiesce.Quiescer
		q.Ask(quiesce.Clock{Now: start.Now, Late: late})
		later := quiesce.Clock{Now: start.Now.Add(time.Second)}
		q.GoQuiet(later)
		q.PeerGoesQuiet(later)
		require.Equal(t, start.Now.Add(length), q.Deadline())

		require.Equal(t, start.Now, q.Resume(later.Now))
		require.False(t, q.Paused() || q.Quiet() || q.PeerQuiet() || q.Initiator())
		require.Zero(t, q.Deadline())
		require.Equal(t, later.Now.Add(700*time.Millisecond), q.RestsUntil())
	}
}
