package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/sys/socket"
)

func TestOnlyALinkThatStillDeliversCountsItsLosses(t *testing.T) {
	var c counter
	require.Equal(t, socket.Segments{Carried: 10}, c.advance(socket.Segments{Carried: 10}))
	require.Zero(t, c.advance(socket.Segments{Carried: 10, Lost: 5}), "the machine may be dead")
	require.Equal(t, socket.Segments{Carried: 1, Lost: 6}, c.advance(socket.Segments{Carried: 11, Lost: 6}))
	require.Equal(t, socket.Segments{Carried: 1}, c.advance(socket.Segments{Carried: 12, Lost: 4}), "two had been needless")
}

// losing returns a mesh whose links have each lost so many of a thousand packets one way, and none the other. A negative number is a link that is down.
func losing(lost ...int) *Mesh {
	m, later := new(Mesh), time.Now().Add(time.Hour) // No reading is due before then.
	m.listed.Store(int32(len(lost) + 1))
	for i, n := range lost {
		l := m.link(i + 1)
		l.up = n >= 0
		l.gauge.read = later
		l.gauge.outLosses.note(later, socket.Segments{Carried: 100_000})
		for range max(n, 0) {
			l.gauge.inLosses.note(later, socket.Segments{Carried: uint32(1000 / n), Lost: 1})
		}
	}
	return m
}

func TestAMachineIsCongestedOnlyIfAllItsLinksLoseMuch(t *testing.T) {
	require.True(t, losing(100, 100).Congested())
	require.True(t, losing(100, -1).Congested())
	require.False(t, losing(100, 0).Congested(), "it is the other machine's network that is full")
	require.False(t, losing(30, 30).Congested(), "a fault loses that much")
	require.False(t, losing(-1, -1).Congested())

	m := losing(30, 10)
	require.True(t, m.Lossy(1, false))
	require.False(t, m.Lossy(2, true))
	require.Greater(t, m.link(1).patience(), m.link(2).patience())
}

func TestOneLostPacketMakesNoQuietLinkLossy(t *testing.T) {
	var l losses
	l.note(time.Now(), socket.Segments{Carried: 2, Lost: 1})
	require.Zero(t, l.lossy)
}

func TestAStallIsCongestionOnlyAfterALoss(t *testing.T) {
	for lost, want := range map[uint32]bool{0: false, 4: true} {
		var l losses
		now := time.Now()
		l.note(now, socket.Segments{Carried: 9, Lost: lost})
		now = now.Add(3 * time.Second)
		l.note(now, socket.Segments{})
		require.Equal(t, want, l.judge(now).congested)

		l.note(now, socket.Segments{Carried: 9})
		require.False(t, l.judge(now).congested)
	}
}

func TestABurstThatABusyLinkRepairsIsNoLoss(t *testing.T) {
	var l losses
	now := time.Now()
	for i := range 20 {
		news := socket.Segments{Carried: 100}
		if i%10 == 9 {
			news.Lost = 90
		}
		now = now.Add(gaugeEvery)
		l.note(now, news)
		require.Zero(t, l.judge(now))
	}
}

func TestALossThatHasHealedExplainsASilenceOnlyInACrowd(t *testing.T) {
	m := losing(100)
	require.True(t, m.Lossy(1, false))
	in := &m.link(1).gauge.inLosses
	in.note(in.moved.Add(healedAfter), socket.Segments{Carried: 10})
	require.False(t, m.Lossy(1, false), "the machine has died")
	require.True(t, m.Lossy(1, true))
}
