package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestTheCrowdAfterARestartIsNotPaced(t *testing.T) {
	t.Parallel()
	const places = 2
	m := NewManager(Config{Key: secret(hubKey), Limits: Limits{Admissions: places, Admission: time.Hour}})
	a, crowd := m.admission, leastHandshakeRate*cores()+1
	now := time.Now().Add(time.Hour) // so that a rush outlasts the test
	a.noteLine(now, crowd, false)
	a.slowStart.tookOver(now.Add(-restartWindow))
	a.slowStart.tookOver(now)
	a.noteLine(now, crowd, false)
	require.False(t, m.Restarted(time.Second), "it led nothing, and then had led for long")

	a.slowStart.firstLed = now.Add(-rushAfter)
	a.noteLine(now, crowd-1, false)
	require.False(t, m.Restarted(time.Second), "a short line")
	for i := range 2 * rushPlaces * places {
		ticket, _ := a.ask(ln.NodeID{byte(i)})
		defer ticket.release()
	}
	require.Equal(t, places, a.inside)

	a.noteLine(now, crowd, false)
	require.True(t, m.Restarted(time.Second))
	require.Equal(t, rushPlaces*places, a.inside)
	require.True(t, a.paceHandshake(nil))
	require.Zero(t, a.slowStart.revised, "the pace was not asked")

	a.noteLine(now, crowd, true)
	require.False(t, m.Restarted(time.Second), "the network is full")
}
